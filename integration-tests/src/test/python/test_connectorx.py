"""Run by DriverTest against the cluster in SKIPLINE_URL, which has the table numbers."""

import os
import unittest

import connectorx


class ConnectorxTest(unittest.TestCase):
    def test_reads_partitions(self):
        frame = connectorx.read_sql(
            os.environ["SKIPLINE_URL"],
            "SELECT id, label FROM numbers",
            partition_on="id",
            partition_num=3,
        )
        self.assertEqual(sorted(frame["id"]), list(range(200_000)))


if __name__ == "__main__":
    unittest.main()
