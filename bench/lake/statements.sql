INSERT OVERWRITE DIRECTORY '$dir' USING csv
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING CSV OPTIONS ('compression' 'bzip2', 'sep' '\t')
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING csv OPTIONS ('compression' 'gzip', 'sep' ' ', header true)
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING csv OPTIONS (quoteAll true, escape '"', nullValue 'NULL', emptyValue 'EMPTY', compression 'deflate')
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING csv OPTIONS (quote '', delimiter '|', ignoreLeadingWhiteSpace false, ignoreTrailingWhiteSpace false)
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING csv OPTIONS (dateFormat 'dd/MM/yyyy', timestampFormat 'yyyy-MM-dd HH:mm', timeZone 'Asia/Tokyo', encoding 'ISO-8859-1', lineSep '\r\n')
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING csv OPTIONS (escapeQuotes false, extension 'tsv', codec 'org.apache.hadoop.io.compress.GzipCodec')
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING json
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING json OPTIONS (ignoreNullFields false, compression 'gzip', dateFormat 'yyyyMMdd')
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' 
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' ROW FORMAT DELIMITED FIELDS TERMINATED BY ',' ESCAPED BY '\\' STORED AS TEXTFILE
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING text
SELECT * FROM VALUES (1, 'a,b', 1.50, DATE '2026-01-02', TIMESTAMP '2026-01-02 03:04:05.678912', true, 1e10D),
  (2, ' say "x" \\ ', NULL, NULL, NULL, NULL, NULL), (3, '', -0.01, NULL, NULL, false, double('nan')),
  (4, NULL, 0, NULL, TIMESTAMP '1900-01-01 00:00:00', NULL, 0.1D), (5, '#é\tx y', 0, NULL, NULL, NULL, 0D) AS v (id, s, d, day, ts, b, f);

INSERT OVERWRITE DIRECTORY '$dir' USING json
SELECT id, array(id, NULL) AS a, map('k', id) AS m, named_struct('x', id, 'y', array('p', 'q')) AS s, X'0102' AS b FROM range(2);

INSERT OVERWRITE DIRECTORY '$dir' USING csv
SELECT id, array(id, NULL) AS a, map('k', id) AS m, named_struct('x', id, 'y', array('p', 'q')) AS s, X'0102' AS b FROM range(2);

INSERT OVERWRITE LOCAL DIRECTORY '$dir' ROW FORMAT DELIMITED FIELDS TERMINATED BY '\t' COLLECTION ITEMS TERMINATED BY ',' MAP KEYS TERMINATED BY ':'
SELECT id, array(id, NULL) AS a, map('k', id) AS m, named_struct('x', id, 'y', array('p', 'q')) AS s, X'0102' AS b FROM range(2);

INSERT OVERWRITE DIRECTORY '$dir' USING csv OPTIONS (header true) SELECT id, id AS `a,b` FROM range(0);

INSERT OVERWRITE DIRECTORY '$dir' USING csv SELECT * FROM VALUES (NULL), (''), ('#x'), ('a\nb') AS v (s);

INSERT OVERWRITE DIRECTORY '$dir' USING text SELECT /*+ COALESCE(1) */ IF(id = 1, NULL, repeat('x', 3)) FROM range(3);

INSERT OVERWRITE DIRECTORY '$dir' STORED AS PARQUET SELECT id FROM range(3);
SELECT * FROM parquet.`$dir`;

INSERT OVERWRITE DIRECTORY USING json OPTIONS (path '$dir') WITH w AS (SELECT 1 AS a) SELECT * FROM w;

CREATE TABLE $d (id INT, s STRING, p STRING) USING csv OPTIONS (header true) PARTITIONED BY (p) LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 'x'), (2, NULL, 'y'), (3, 'c', 'y');
INSERT OVERWRITE $d PARTITION (p = 'x') VALUES (4, 'd');
SELECT * FROM $d;

CREATE TABLE $d (id INT, s STRING, p STRING) USING json PARTITIONED BY (p) LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 'x'), (2, NULL, 'y'), (3, 'c', 'y');
INSERT OVERWRITE $d PARTITION (p = 'x') VALUES (4, 'd');
SELECT * FROM $d;

CREATE TABLE $d (id INT, s STRING, p STRING) ROW FORMAT DELIMITED FIELDS TERMINATED BY '|' PARTITIONED BY (p) LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 'x'), (2, NULL, 'y'), (3, 'c', 'y');
INSERT OVERWRITE $d PARTITION (p = 'x') VALUES (4, 'd');
SELECT * FROM $d;

CREATE TABLE $d USING csv PARTITIONED BY (p) LOCATION '$dir' AS SELECT id % 2 AS p, id FROM range(4);
SELECT * FROM $d;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT INTO $t REPLACE WHERE p = 1 VALUES (9, 'n', 1);
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t ADD COLUMN c INT AFTER id;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t ADD COLUMNS (c INT COMMENT 'text' FIRST, e STRING AFTER c);
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t ALTER COLUMN v FIRST;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t CHANGE COLUMN v AFTER p;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t ADD PARTITION FIELD bucket(4, id) AS shard;
INSERT INTO $t VALUES (10, 'x', 1);
ALTER TABLE $t DROP PARTITION FIELD shard;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t REPLACE PARTITION FIELD p WITH truncate(1, v);
INSERT INTO $t VALUES (10, 'x', 1);
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t WRITE DISTRIBUTED BY PARTITION LOCALLY ORDERED BY id DESC NULLS LAST;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t CREATE TAG `before`;
INSERT INTO $t VALUES (10, 'x', 1);
SELECT count(*) FROM $t VERSION AS OF 'before';
ALTER TABLE $t CREATE OR REPLACE TAG `before` RETAIN 7 DAYS;
SELECT name, type FROM $t.refs;
ALTER TABLE $t DROP TAG `before`;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t CREATE BRANCH IF NOT EXISTS audit;
INSERT INTO $t VALUES (10, 'x', 1);
SELECT count(*) FROM $t.branch_audit;
ALTER TABLE $t DROP BRANCH audit;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t SET TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'format-version' = '3');
DELETE FROM $t WHERE id = 1;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
ALTER TABLE $t SET LOCATION '$dir';
INSERT INTO $t VALUES (10, 'x', 1);
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT INTO $t VALUES (10, 'x', 1);
CALL lake.system.rewrite_data_files(table => '$name', options => map('min-input-files', '2', 'target-file-size-bytes', '134217728'));
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT INTO $t VALUES (10, 'x', 1);
CALL lake.system.rewrite_data_files(table => '$name', where => 'p = 1', strategy => 'binpack');
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT INTO $t VALUES (10, 'x', 1);
CALL lake.system.rewrite_data_files(table => '$name', strategy => 'sort', sort_order => 'id DESC');
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT INTO $t VALUES (10, 'x', 1);
CALL lake.system.expire_snapshots(table => '$name', older_than => TIMESTAMP '2999-01-01 00:00:00', max_concurrent_deletes => 10, stream_results => true);
SELECT count(*) FROM $t.snapshots;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT INTO $t VALUES (10, 'x', 1);
CALL lake.system.rewrite_manifests('$name');
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
CALL lake.system.remove_orphan_files(table => '$name', older_than => TIMESTAMP '2020-01-01 00:00:00', max_concurrent_deletes => 10);
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
CALL lake.system.rewrite_position_delete_files(table => '$name');
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT INTO $t VALUES (10, 'x', 1);
SELECT operation, parent_id IS NULL, summary['added-records'] FROM $t.snapshots;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT INTO $t VALUES (10, 'x', 1);
SELECT count(*), count(parent_id), CAST(bool_and(is_current_ancestor) AS INT), count(made_current_at) FROM $t.history;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
SELECT sum(record_count), min(file_format), CAST(min(file_size_in_bytes) > 0 AS INT), max(content), count(DISTINCT partition.p) FROM $t.files;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
SELECT partition.p, record_count FROM $t.partitions;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
SELECT count(*) FROM $t TIMESTAMP AS OF '2999-01-01 00:00:00';
SELECT count(*) FROM $t FOR SYSTEM_TIME AS OF 32503680000;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
MERGE INTO $t t USING (VALUES (1, 'm', 1), (20, 'n', 0) AS v (id, v, p)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
MERGE INTO $t AS t USING (WITH w AS (SELECT 1 AS id) SELECT * FROM w) AS s ON t.id <=> s.id AND t.p IN (0, 1) WHEN MATCHED THEN UPDATE SET t.v = NULL, t.p = 5 WHEN NOT MATCHED BY TARGET THEN INSERT (id, v, p) VALUES (s.id, '', 0) WHEN NOT MATCHED BY SOURCE AND t.id > 3 THEN DELETE;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
DELETE FROM $t AS t WHERE EXISTS (SELECT 1 FROM range(3) r WHERE r.id = t.id) OR t.id NOT IN (SELECT id FROM range(5));
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
UPDATE $t t SET v = (SELECT max(id) FROM range(9)) WHERE id IN (SELECT id FROM $t WHERE p = 0);
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
DELETE FROM $t;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
TRUNCATE TABLE $t;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT OVERWRITE $t PARTITION (p = 1) SELECT 7, 'o';
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
INSERT INTO $t BY NAME SELECT 1L AS p, 8L AS id, 'n' AS v;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
REPLACE TABLE $t USING iceberg TBLPROPERTIES ('k' = 'v') AS SELECT 'x' AS other;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
CREATE OR REPLACE TABLE $t (id BIGINT NOT NULL COMMENT 'key', ts TIMESTAMP) USING iceberg PARTITIONED BY (months(ts)) COMMENT 'text';
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
CREATE TABLE $t_copy USING iceberg AS SELECT * FROM $t;
DROP TABLE $t_copy PURGE;
SELECT * FROM $t;

CREATE TABLE $t USING iceberg PARTITIONED BY (p) AS SELECT id, concat('v', id) AS v, id % 2 AS p FROM range(6);
CREATE TABLE $t_other (id BIGINT) USING iceberg;
FROM range(3) r INSERT INTO $t SELECT id + 10, 'm', 0 INSERT INTO $t_other SELECT id WHERE id > 0;
SELECT * FROM $t_other;
SELECT * FROM $t;

CREATE TABLE $d (id BIGINT, v STRING) PARTITIONED BY (p INT) STORED AS PARQUET LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 0), (2, 'b', 1);
ALTER TABLE $d ADD IF NOT EXISTS PARTITION (p = 3);
MSCK REPAIR TABLE $d;
ANALYZE TABLE $d PARTITION (p) COMPUTE STATISTICS;
SELECT * FROM $d;

CREATE TABLE $d (id BIGINT, v STRING) PARTITIONED BY (p INT) STORED AS PARQUET LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 0), (2, 'b', 1);
ALTER TABLE $d ADD COLUMNS (c INT COMMENT 'text');
SELECT * FROM $d;

CREATE TABLE $d (id BIGINT, v STRING) PARTITIONED BY (p INT) STORED AS PARQUET LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 0), (2, 'b', 1);
ALTER TABLE $d CHANGE COLUMN v v STRING COMMENT 'text';
SELECT * FROM $d;

CREATE TABLE $d (id BIGINT, v STRING) PARTITIONED BY (p INT) STORED AS PARQUET LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 0), (2, 'b', 1);
ALTER TABLE $d SET SERDEPROPERTIES ('k' = 'v');
SELECT * FROM $d;

CREATE TABLE $d (id BIGINT, v STRING) PARTITIONED BY (p INT) STORED AS PARQUET LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 0), (2, 'b', 1);
FROM (SELECT id FROM range(4)) r INSERT OVERWRITE TABLE $d PARTITION (p = 0) SELECT id, 'e' WHERE id % 2 = 0 INSERT OVERWRITE TABLE $d PARTITION (p = 1) SELECT id, 'o' WHERE id % 2 = 1;
SELECT * FROM $d;

CREATE TABLE $d (id BIGINT, v STRING) PARTITIONED BY (p INT) STORED AS PARQUET LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 0), (2, 'b', 1);
INSERT OVERWRITE TABLE $d PARTITION (p) SELECT id, 'n', 1 FROM range(2) DISTRIBUTE BY id SORT BY id;
SELECT * FROM $d;

CREATE TABLE $d (id BIGINT, v STRING) PARTITIONED BY (p INT) STORED AS PARQUET LOCATION '$dir';
INSERT INTO $d VALUES (1, 'a', 0), (2, 'b', 1);
CREATE TABLE IF NOT EXISTS $d_like LIKE $d LOCATION '$dir_like';
SELECT * FROM $d;

CREATE TABLE $d USING parquet PARTITIONED BY (p) LOCATION '$dir' AS SELECT 1 AS id, 2 AS p;
ALTER TABLE $d DROP PARTITION (p = 2);
SELECT * FROM $d;

-- Willow: ['failed']
CREATE TABLE $d (id INT) PARTITIONED BY (p INT) STORED AS TEXTFILE LOCATION '$dir';
INSERT OVERWRITE $d PARTITION (p = 2) IF NOT EXISTS SELECT 1;

-- Willow: ['failed']
CREATE TABLE $t USING iceberg AS SELECT 1 AS id;
MERGE WITH SCHEMA EVOLUTION INTO $t a USING (SELECT 2 AS id) b ON a.id = b.id WHEN NOT MATCHED THEN INSERT *;

-- Willow: ['failed']
CREATE TABLE $t USING iceberg AS SELECT 1 AS id;
DESCRIBE $t id;

-- Willow: ['failed']
CREATE TABLE $t USING iceberg AS SELECT 1 AS id;
CALL lake.system.compute_table_stats('$name');

-- Willow: ['failed']
CREATE TABLE $t USING iceberg AS SELECT 1 AS id;
SELECT count(_file) FROM $t;

-- Willow: [["[None, '1']"], [".  b'none\\x011\\n'"]]
CREATE TABLE $d (s STRING, id INT) ROW FORMAT DELIMITED NULL DEFINED AS 'none' LOCATION '$dir';
INSERT INTO $d VALUES (NULL, 1);
SELECT * FROM $d;

-- Willow: [["['1', None]"], ["p=__HIVE_DEFAULT_PARTITION__  b'1\\n'"]]
CREATE TABLE $d (id INT) PARTITIONED BY (p STRING) STORED AS TEXTFILE LOCATION '$dir';
INSERT INTO $d VALUES (1, NULL);
SELECT * FROM $d;

INSERT OVERWRITE DIRECTORY '$dir' USING json SELECT double('-0.0') AS d, float('-0.0') AS f, -0.0D AS n;
