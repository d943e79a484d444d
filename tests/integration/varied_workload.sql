-- Writes many kinds of WAL records. test_postgres_replication.py runs it through psql.

CREATE ROLE clerk;
CREATE DATABASE copied_by_wal STRATEGY wal_log;
CREATE DATABASE copied_by_file STRATEGY file_copy;
DROP DATABASE copied_by_wal;
SET allow_in_place_tablespaces = on;
CREATE TABLESPACE archive LOCATION '';

CREATE TYPE currency AS ENUM ('cad', 'usd');
ALTER TYPE currency ADD VALUE 'eur';
CREATE TABLE account (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, balance numeric, note text);
CREATE TABLE payment (
  id bigserial, account_id int REFERENCES account, day date, currency currency, tags int[],
  location point, details jsonb
) PARTITION BY RANGE (day);
CREATE TABLE old_payment PARTITION OF payment FOR VALUES FROM (MINVALUE) TO ('2020-07-01');
CREATE TABLE new_payment PARTITION OF payment DEFAULT;
CREATE INDEX ON payment (day, id);
CREATE INDEX ON payment USING hash (account_id);
CREATE INDEX ON payment USING gin (tags);
CREATE INDEX ON payment USING gist (location);
CREATE INDEX ON payment USING spgist (location);
CREATE INDEX ON payment USING brin (day);
CREATE EXTENSION bloom;
CREATE INDEX ON old_payment USING bloom (account_id);
GRANT SELECT ON payment TO clerk;

INSERT INTO account (balance) SELECT 100 FROM generate_series(1, 500);
INSERT INTO payment (account_id, day, currency, tags, location, details)
  SELECT 1 + n % 500, date '2020-01-01' + n % 366, 'eur', ARRAY[n % 7, n % 101], point(n % 97, n),
    jsonb_build_object('digest', md5(n::text))
  FROM generate_series(1, 10000) AS n;
UPDATE account SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 40000) AS n)
  WHERE id = 1;
UPDATE payment SET day = day + 100 WHERE id % 5 = 0;
DELETE FROM payment WHERE id % 3 = 0;
INSERT INTO account OVERRIDING SYSTEM VALUE VALUES (2, 0), (1000, 0)
  ON CONFLICT (id) DO UPDATE SET balance = account.balance + 1;
MERGE INTO account USING (SELECT account_id, count(*) FROM payment GROUP BY 1) AS total
  ON id = account_id WHEN MATCHED THEN UPDATE SET balance = balance - total.count;
COPY account (balance, note) FROM STDIN;
1	copied
2	\N
\.
SELECT lo_from_bytea(0, convert_to(repeat('large object', 10000), 'UTF8'));

-- A lock and an update in different subtransactions create a multixact.
BEGIN;
SELECT FROM account WHERE id = 3 FOR SHARE;
SAVEPOINT kept;
UPDATE account SET balance = 3 WHERE id = 3;
SAVEPOINT dropped;
TRUNCATE payment;
ROLLBACK TO dropped;
PREPARE TRANSACTION 'committed';
COMMIT PREPARED 'committed';
BEGIN;
DELETE FROM payment;
PREPARE TRANSACTION 'rolled back';
ROLLBACK PREPARED 'rolled back';
DO $$ BEGIN
  FOR account_id IN 10..30 LOOP
    UPDATE account SET balance = 0 WHERE id = account_id;
    IF account_id % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
  END LOOP;
END $$;

CREATE UNLOGGED TABLE staging AS TABLE new_payment;
ALTER TABLE staging SET LOGGED;
CREATE TEMPORARY TABLE scratch AS TABLE old_payment;
CREATE MATERIALIZED VIEW daily AS SELECT day, count(*) FROM payment GROUP BY 1;
CREATE UNIQUE INDEX CONCURRENTLY ON daily (day);
DELETE FROM old_payment WHERE day > '2020-03-01';
REFRESH MATERIALIZED VIEW CONCURRENTLY daily;
SELECT pg_switch_wal();
VACUUM (FREEZE, ANALYZE) account, payment;
VACUUM FULL pg_class;
CLUSTER account USING account_pkey;
REINDEX TABLE CONCURRENTLY new_payment;
ALTER TABLE staging ALTER id TYPE numeric, SET TABLESPACE archive;
CHECKPOINT;
SELECT pg_replication_origin_create('origin');
SELECT pg_replication_origin_drop('origin');
NOTIFY payments;
