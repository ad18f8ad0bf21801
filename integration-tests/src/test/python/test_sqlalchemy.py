"""Run by CatalogClientTest against its tables on the cluster in SKIPLINE_URL."""

import os
import unittest

import pandas
import sqlalchemy


class ReflectionTest(unittest.TestCase):
    def setUp(self):
        url = sqlalchemy.make_url(os.environ["SKIPLINE_URL"])
        self.engine = sqlalchemy.create_engine(url.set(drivername="postgresql+psycopg"))
        self.addCleanup(self.engine.dispose)

    def test_inspects_relations(self):
        inspector = sqlalchemy.inspect(self.engine)
        self.assertIn("public", inspector.get_schema_names())
        self.assertCountEqual(inspector.get_table_names(), ["calls", "Tower List"])
        self.assertEqual(inspector.get_materialized_view_names(), ["hourly"])
        self.assertIn("count(*)", inspector.get_view_definition("hourly"))
        self.assertFalse(inspector.has_table("missing"))
        (index,) = inspector.get_indexes("calls")
        self.assertEqual(index["column_names"], ["subscriber"])
        self.assertEqual(index["dialect_options"]["postgresql_include"], ["charge"])

    def test_reflects_column_types(self):
        calls = sqlalchemy.Table("calls", sqlalchemy.MetaData(), autoload_with=self.engine)
        self.assertEqual(
            [column.type.compile(self.engine.dialect) for column in calls.columns],
            ["TIMESTAMP WITH TIME ZONE", "INTEGER", "BIGINT", "NUMERIC(8, 2)", "VARCHAR(20)"],
        )

    def test_streams_results_through_a_named_cursor(self):
        with self.engine.connect().execution_options(
            stream_results=True, yield_per=7
        ) as connection:
            result = connection.execute(sqlalchemy.text("SELECT generate_series(1, :n)"), {"n": 50})
            self.assertEqual(list(result.scalars()), list(range(1, 51)))

    def test_writes_data_frames(self):
        frame = pandas.DataFrame(
            {"n": range(2500), "share": 0.5, "label": "x", "at": pandas.Timestamp("2027-01-08")}
        )
        frame.to_sql("written", self.engine, chunksize=1000)
        self.addCleanup(self.drop_table, "written")
        result = pandas.read_sql("SELECT n, share, label, at FROM written ORDER BY 1", self.engine)
        self.assertEqual(result.values.tolist(), frame.values.tolist())
        with self.assertRaisesRegex(ValueError, "already exists"):
            frame.to_sql("written", self.engine, if_exists="fail")

        frame.head(5).to_sql("written", self.engine, if_exists="append", method="multi")
        loads = "SELECT row_count FROM system.loads WHERE table_name = 'written' ORDER BY 1"
        self.assertEqual(list(pandas.read_sql(loads, self.engine)["row_count"]), [5, 2500])

        with self.assertRaisesRegex(Exception, "out of range"):
            frame.assign(n=frame["n"] * 20).to_sql(
                "written", self.engine, if_exists="replace", dtype={"n": sqlalchemy.SmallInteger}
            )
        self.assertEqual(len(pandas.read_sql_table("written", self.engine)), 2505)
        frame[["label"]].head(3).to_sql("written", self.engine, if_exists="replace", index=False)
        self.assertEqual(pandas.read_sql_table("written", self.engine).values.tolist(), [["x"]] * 3)

    def drop_table(self, name):
        with self.engine.begin() as connection:
            connection.exec_driver_sql(f"DROP TABLE {name}")

    def test_reads_data_frames(self):
        frame = pandas.read_sql_table("calls", self.engine)
        self.assertEqual(sorted(frame["charge"]), [1.5, 2.25])
        self.assertEqual(frame["start_time"].min(), pandas.Timestamp("2027-01-01 09:02Z"))
        query = sqlalchemy.text("SELECT model FROM calls WHERE tower = :tower")
        frame = pandas.read_sql(query, self.engine, params={"tower": 2})
        self.assertEqual(list(frame["model"]), ["b"])


if __name__ == "__main__":
    unittest.main()
