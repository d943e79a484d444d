-- A double-entry ledger with UUID keys, for scripts/generate-pgbench-wal.sh.
CREATE TABLE accounts (id uuid PRIMARY KEY, iban text NOT NULL, balance_minor bigint NOT NULL);
CREATE TABLE transfers (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  idempotency_key uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(),
  booked_at timestamptz NOT NULL DEFAULT now(),
  details jsonb NOT NULL);
CREATE TABLE postings (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  transfer_id uuid NOT NULL,
  account_id uuid NOT NULL,
  amount_minor bigint NOT NULL,
  balance_after_minor bigint NOT NULL);
CREATE INDEX ON postings (account_id);
INSERT INTO accounts
  SELECT md5(number::text)::uuid, 'DE' || (1e19 + random() * 8e19)::numeric(20), random() * 1e9
  FROM generate_series(1, 100000) AS number;
CHECKPOINT;
