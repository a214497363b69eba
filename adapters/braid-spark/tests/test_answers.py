"""Compares each translated query's rows in braid with Spark's. spark_test.go runs this under `braid env`."""

import json
import os
import subprocess
import sys
import tempfile
import unittest

import tables
from adbc_driver_flightsql import dbapi
from braid_spark import Untranslatable, translate
from braid_spark.__main__ import ask_cluster

REFUSED = {
    "select hash(id) from orders": "the function hash", "select soundex(status) from orders": "the function soundex",
    "select approx_count_distinct(id) from orders": "count.DISTINCT", "select sum(code) from orders": r"sum\(text\)",
    "select day - day from orders": "date - date", "select cast(items as string) from orders": "from array to text",
    "select date_format(day, 'YYYY-ww') from orders": "the field YYYY", "select date_format(day, status) from orders": "not a plain constant",
    r"select status rlike '\d' from orders": "Spark drops such a backslash", "select status rlike 'a(?=b)' from orders": "RE2",
    "select qty from orders union select code from orders": "text beside numbers", "select explode(items), explode(labels) from orders": "two generators",
    "select * from orders tablesample (10 percent)": "tablesample", "select * from orders pivot (count(*) for paid in (true))": "pivot",
    "select * from orders sort by id": "sort", "insert into orders select * from orders": "only queries",
    "select max(struct(day, id)) from orders": r"max\(struct\)", "select qty * code from orders": r"int \* text",
    "create table t using delta as select 1": "propert", "select nothing from orders": "nothing", "select 1 from nowhere": "nowhere", "select (1": "Expecting",
}


class Answers(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        with tempfile.TemporaryDirectory() as folder:
            for name, path in tables.write(folder).items():
                subprocess.run(["braid", "load", name, path, "--skip-loaded"], check=True, capture_output=True)

    def test_rows_are_sparks(self):
        answers = tables.answers()
        with dbapi.connect(os.environ["BRAID_FLIGHT_URI"], json.loads(os.environ["BRAID_FLIGHT_OPTIONS"]), autocommit=True) as connection:
            for query in tables.queries():
                with self.subTest(query), connection.cursor() as cursor:
                    got = tables.summary(cursor.execute(translate(query, ask_cluster)).fetch_arrow_table(), query)
                    self.assertEqual(got, {key: answers[query][key] for key in got})

    def test_the_rest_is_refused_by_name(self):
        for query, name in REFUSED.items():
            with self.subTest(query), self.assertRaisesRegex(Untranslatable, name):
                translate(query, ask_cluster)

    def test_the_command_translates_a_file_of_statements(self):
        spark = "\ufeff-- rollup\r\ncreate or replace view Weekly as select dayofweek(day) as Weekday from public.orders where id = 1;\r\nselect 7 / 2 as n;\r\n"
        translated = subprocess.run([sys.executable, "-m", "braid_spark"], input=spark, text=True, capture_output=True, check=True).stdout
        self.assertIn("3.5", subprocess.run(["braid", "sql", translated], text=True, capture_output=True, check=True).stdout)
        self.assertEqual(list(ask_cluster("weekly")), ["Weekday"])
