CREATE TABLE payment (note text);
-- Accounts 1 to 100,000 are customers, and the others merchants.
CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0) WITH (fillfactor = 80);
CREATE TABLE transfer (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  payer int NOT NULL REFERENCES account,
  payee int NOT NULL REFERENCES account,
  amount bigint NOT NULL CHECK (amount > 0));
CREATE TABLE entry (
  transfer_id bigint NOT NULL REFERENCES transfer,
  account_id int NOT NULL REFERENCES account,
  amount bigint NOT NULL);
