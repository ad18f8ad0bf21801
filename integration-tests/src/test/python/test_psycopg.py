"""Run by PsycopgTest against the cluster in SKIPLINE_URL."""

import datetime
import os
import threading
import unittest
from decimal import Decimal

import psycopg

VALUES = {
    "boolean": True,
    "smallint": -32768,
    "integer": 2147483647,
    "bigint": -9223372036854775808,
    "real": 1.5,
    "double precision": 0.1,
    "numeric(18,4)": Decimal("-12345678901234.5678"),
    "text": 'naïve "✓", \\ \n',
    "date": datetime.date(1969, 12, 31),
    "timestamp": datetime.datetime(1999, 12, 31, 23, 59, 59, 999999),
    "timestamptz": datetime.datetime(2027, 1, 8, 9, 30, tzinfo=datetime.UTC),
}


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = self.enterContext(
            psycopg.connect(os.environ["SKIPLINE_URL"], autocommit=True)
        )

    def test_values_round_trip_in_text_and_binary(self):
        scalars = [*VALUES.values(), datetime.timedelta(days=3, microseconds=5), Decimal("1e-30")]
        for value in [*scalars, *([scalar, None] for scalar in scalars)]:
            for placeholder in ("%t", "%b"):
                # A list of strings has no declared type in text format.
                cast = "::text[]" if value == [VALUES["text"], None] else ""
                for binary in (False, True):
                    with self.subTest(value=value, placeholder=placeholder, binary=binary):
                        cursor = self.connection.execute(
                            f"SELECT {placeholder}{cast}", [value], binary=binary
                        )
                        self.assertEqual(cursor.fetchall(), [(value,)])

    def test_copy_round_trip(self):
        columns = ", ".join(f"c{index} {name}" for index, name in enumerate(VALUES))
        self.connection.execute(f"CREATE TABLE psycopg_copy ({columns})")
        rows = [tuple(VALUES.values()), (None,) * len(VALUES)]
        cursor = self.connection.cursor()
        with cursor.copy("COPY psycopg_copy FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
        query = "SELECT * FROM psycopg_copy ORDER BY c0"
        self.assertEqual(cursor.execute(query, binary=True).fetchall(), rows)
        with cursor.copy(f"COPY ({query}) TO STDOUT") as copy:
            copy.set_types([name.split("(")[0] for name in VALUES])
            self.assertEqual(list(copy.rows()), rows)

    def test_client_error_aborts_copy(self):
        self.connection.execute("CREATE TABLE psycopg_abort (id integer)")
        with self.assertRaises(KeyError):
            with self.connection.cursor().copy("COPY psycopg_abort FROM STDIN") as copy:
                copy.write_row([1])
                raise KeyError
        self.assertEqual(self.connection.execute("SELECT * FROM psycopg_abort").fetchall(), [])

    def test_prepared_statements_survive_rollback_and_eviction(self):
        self.connection.autocommit = False
        self.connection.prepared_max = 2
        for iteration in range(12):
            offset = iteration % 3
            query = f"SELECT sum(id) + {offset} FROM numbers WHERE id = ANY(%s)"
            cursor = self.connection.execute(query, [[1, 2, 70000]], prepare=True)
            self.assertEqual(cursor.fetchone(), (70003 + offset,))
            if iteration % 4 == 3:
                self.connection.rollback()

    def test_pipeline_skips_statements_after_an_error(self):
        with self.assertRaises(psycopg.errors.DivisionByZero), self.connection.pipeline():
            first = self.connection.execute("SELECT 1")
            self.connection.execute("SELECT 1 / 0")
            self.connection.execute("SET application_name = 'skipped'")
        self.assertEqual(first.fetchone(), (1,))
        self.assertEqual(self.connection.execute("SHOW application_name").fetchone(), ("",))

    def test_streamed_rows(self):
        rows = self.connection.cursor().stream("SELECT id FROM numbers WHERE id < %s", [5000])
        self.assertEqual(sorted(row[0] for row in rows), list(range(5000)))

    def test_cancel(self):
        finished = threading.Event()

        def cancel_until_finished():
            while not finished.wait(0.1):
                self.connection.cancel()

        thread = threading.Thread(target=cancel_until_finished)
        thread.start()
        try:
            with self.assertRaises(psycopg.errors.QueryCanceled):
                self.connection.execute(os.environ["SLOW_QUERY"])
        finally:
            finished.set()
            thread.join()
        self.assertEqual(self.connection.execute("SELECT 1").fetchone(), (1,))


if __name__ == "__main__":
    unittest.main()
