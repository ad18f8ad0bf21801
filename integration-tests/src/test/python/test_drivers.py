"""Run by DriverTest against the cluster in SKIPLINE_URL, which has the table numbers."""

import asyncio
import datetime
import glob
import io
import os
import subprocess
import unittest
from decimal import Decimal
from urllib.parse import urlsplit

import adbc_driver_postgresql.dbapi
import asyncpg
import pyarrow.parquet
import pyodbc

URL = os.environ["SKIPLINE_URL"]
ROW_COUNT = 200_000
ID_SUM = ROW_COUNT * (ROW_COUNT - 1) // 2


def run_psql(sql):
    return subprocess.run(["psql", URL, "-qc", sql], check=True, stdout=subprocess.PIPE).stdout


class DriverTest(unittest.TestCase):
    def test_asyncpg_pool_arrays_and_cursor(self):
        async def run_queries():
            async with asyncpg.create_pool(URL, min_size=1, max_size=1) as pool:
                sql = "SELECT array_agg(id ORDER BY id) FROM numbers WHERE id = ANY($1::int[])"
                self.assertEqual(await pool.fetchval(sql, [7, 3, -1]), [3, 7])
                self.assertEqual(await pool.fetchval("SELECT $1::int8[]", [2**40]), [2**40])
                async with pool.acquire() as connection, connection.transaction():
                    cursor = await connection.cursor("SELECT id FROM numbers ORDER BY id")
                    self.assertEqual(len(await cursor.fetch(5)), 5)
                    self.assertEqual([row[0] for row in await cursor.fetch(2)], [5, 6])

        asyncio.run(run_queries())

    def test_adbc_reads_arrow_tables(self):
        with adbc_driver_postgresql.dbapi.connect(URL) as connection, connection.cursor() as cursor:
            cursor.execute("SELECT id, label, DATE '2027-01-01' + bucket AS day FROM numbers")
            table = cursor.fetch_arrow_table()
            self.assertEqual(list(map(str, table.schema.types)), ["int32", "string", "date32[day]"])
            self.assertEqual(sum(table["id"].to_pylist()), ID_SUM)
            cursor.execute("SELECT id FROM numbers WHERE id < 0")
            self.assertEqual(cursor.fetchall(), [])
            schema = connection.adbc_get_table_schema("numbers")
            self.assertEqual(schema.names, ["id", "bucket", "label"])

    def test_adbc_lists_columns_and_constraints(self):
        with adbc_driver_postgresql.dbapi.connect(URL) as connection:
            reader = connection.adbc_get_objects(
                db_schema_filter="public", table_name_filter="numbers"
            )
            (table,) = [
                table
                for catalog in reader.read_all().to_pylist()
                for schema in catalog["catalog_db_schemas"]
                for table in schema["db_schema_tables"]
            ]
            names = [column["column_name"] for column in table["table_columns"]]
            self.assertCountEqual(names, ["id", "bucket", "label"])
            self.assertEqual(table["table_constraints"], [])

    def connect_odbc(self):
        url = urlsplit(URL)
        connection = pyodbc.connect(
            driver=glob.glob("/usr/lib/*/odbc/psqlodbcw.so")[0],
            server=url.hostname,
            port=url.port,
            database="skipline",
            uid=url.username,
            pwd=url.password,
            UseDeclareFetch=1,
            Fetch=100,
        )
        self.addCleanup(connection.close)
        return connection

    def test_odbc_keeps_rows_after_syntax_error(self):
        run_psql("CREATE TABLE odbc_kept (id integer)")
        connection = self.connect_odbc()
        connection.execute("INSERT INTO odbc_kept VALUES (1)")
        connection.execute("INSERT INTO odbc_kept VALUES (2)")
        with self.assertRaises(pyodbc.Error):
            connection.execute("INSERT INTO odbc_kept VALUE (3)")
        connection.commit()
        self.assertEqual(connection.execute("SELECT count(*) FROM odbc_kept").fetchval(), 2)

    def test_odbc_cannot_continue_after_failed_savepoint(self):
        run_psql("CREATE TABLE odbc_lost (id integer)")
        connection = self.connect_odbc()
        connection.execute("INSERT INTO odbc_lost SELECT 1")
        connection.execute("INSERT INTO odbc_lost SELECT 2")
        run_psql("CREATE INDEX ON odbc_lost (id)")
        for _ in range(2):
            with self.assertRaises(pyodbc.Error):
                connection.execute("INSERT INTO odbc_lost SELECT 3")
        with self.assertRaises(pyodbc.Error):
            connection.commit()

        connection.execute("INSERT INTO odbc_lost SELECT 4")
        connection.execute("INSERT INTO odbc_lost SELECT 5")
        run_psql("ALTER TABLE odbc_lost ADD COLUMN note text")
        with self.assertRaises(pyodbc.Error):
            connection.execute("INSERT INTO odbc_lost VALUES (?)", 6)
        connection.rollback()
        self.assertEqual(connection.execute("SELECT count(*) FROM odbc_lost").fetchval(), 0)

    def test_odbc_fetches_and_lists_indexes(self):
        run_psql("CREATE TABLE odbc_keys (id integer, name varchar)")
        run_psql("CREATE INDEX odbc_by_name ON odbc_keys (name, id)")
        cursor = self.connect_odbc().cursor()
        rows = cursor.execute("SELECT id FROM numbers WHERE id < ? ORDER BY id", 250).fetchall()
        self.assertEqual([row.id for row in rows], list(range(250)))
        self.assertEqual(
            [(row.index_name, row.column_name) for row in cursor.statistics("odbc_keys")],
            [("odbc_by_name", "name"), ("odbc_by_name", "id")],
        )
        self.assertEqual(
            [row.type_name for row in cursor.columns("odbc_keys")], ["int4", "varchar"]
        )

    def test_parquet_export_keeps_types(self):
        expected = {
            "true": ("bool", True),
            "-7::int2": ("int16", -7),
            "1.5::real": ("float", 1.5),
            "-12.34::numeric(9,3)": ("decimal128(9, 3)", Decimal("-12.34")),
            "sum(9223372036854775807 - id)": (
                "decimal128(38, 0)",
                (2**63 - 1) * ROW_COUNT - ID_SUM,
            ),
            "avg(id)": ("decimal128(38, 20)", Decimal("99999.5")),
            "'é'": ("string", "é"),
            "NULL::bigint": ("int64", None),
            "DATE '1969-12-31'": ("date32[day]", datetime.date(1969, 12, 31)),
            "TIMESTAMP '1969-12-31 23:59:59.000001'": (
                "timestamp[us]",
                datetime.datetime(1969, 12, 31, 23, 59, 59, 1),
            ),
            "TIMESTAMPTZ '2027-01-08 10:00+01'": (
                "timestamp[us, tz=UTC]",
                datetime.datetime(2027, 1, 8, 9, tzinfo=datetime.timezone.utc),
            ),
            "ARRAY[1, NULL]": ("list<element: int32>", [1, None]),
        }
        columns = ", ".join(f"{sql} AS c{index}" for index, sql in enumerate(expected))
        table = self.export_parquet(f"SELECT {columns} FROM numbers")
        self.assertEqual(
            [(str(column.type), column[0].as_py()) for column in table.columns],
            list(expected.values()),
        )
        self.assertEqual(sum(self.export_parquet("TABLE numbers")["id"].to_pylist()), ID_SUM)
        self.assertEqual(self.export_parquet("SELECT 1 WHERE false").num_rows, 0)
        with self.assertRaises(subprocess.CalledProcessError):
            self.export_parquet("SELECT 1e-30::numeric / 3")

    def export_parquet(self, query):
        content = run_psql(f"COPY ({query}) TO STDOUT (FORMAT parquet)")
        return pyarrow.parquet.read_table(io.BytesIO(content))


if __name__ == "__main__":
    unittest.main()
