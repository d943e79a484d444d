-- The busiest merchant receives 8% of the transfers.
\set payer random(1, 100000)
\set payee 100000 + random_zipfian(1, 100000, 1.001)
\set amount random(1, 10000)
BEGIN;
SELECT balance FROM account WHERE id = :payer FOR NO KEY UPDATE;
INSERT INTO transfer (payer, payee, amount) VALUES (:payer, :payee, :amount) RETURNING id \gset
INSERT INTO entry VALUES (:id, :payer, -:amount::bigint), (:id, :payee, :amount);
UPDATE account SET balance = balance - :amount WHERE id = :payer RETURNING balance;
UPDATE account SET balance = balance + :amount WHERE id = :payee;
COMMIT;
