"""Writes Iceberg and Delta tables with pyiceberg and deltalake, for the tests, and serves the former as a REST catalog.

Each line of the input is a Python expression, and gets a line of JSON: its value, or an error.
"""

import datetime as dt
import decimal
import http.server
import json
import os
import pathlib
import struct
import sys
import threading
import traceback
import urllib.parse
import uuid
import warnings

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pyroaring
from pyiceberg import manifest, transforms, types
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import CommitFailedException, TableAlreadyExistsError
from pyiceberg.io.pyarrow import _dataframe_to_data_files
from pyiceberg.schema import Schema
from pyiceberg.table import CommitTableRequest
from pyiceberg.typedef import Record

warnings.filterwarnings("ignore", "Delete operation did not match")
SCRATCH, SECRET = pathlib.Path(sys.argv[1]), sys.argv[2]
S3 = {
    "s3.endpoint": os.environ["AWS_ENDPOINT_URL_S3"], "s3.region": os.environ["AWS_REGION"],
    "s3.access-key-id": os.environ["AWS_ACCESS_KEY_ID"], "s3.secret-access-key": os.environ["AWS_SECRET_ACCESS_KEY"],
}
os.environ.update(AWS_ENDPOINT_URL=S3["s3.endpoint"], AWS_ALLOW_HTTP="true")
NAMESPACE = ("freight", "raw data")
MARCH_1 = (dt.date(2024, 3, 1) - dt.date(1970, 1, 1)).days
catalog = SqlCatalog("test", uri=f"sqlite:///{SCRATCH}/catalog.db", **S3)
catalog.create_namespace(NAMESPACE)


class Rest(http.server.BaseHTTPRequestHandler):
    """The part of the REST protocol that braid needs. Iceberg.rows has pyiceberg's own client read through it."""

    extras = {}  # more for the answer about a table, by its name
    faults = {}  # for a table's next commit: what happens just before it, and its status if it is applied

    def answer(self, status, body):
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        if self.headers["Authorization"] == "Bearer " + SECRET[::-1]:
            return self.change(body)
        form = dict(urllib.parse.parse_qsl(body))
        if self.path == "/v1/oauth/tokens" and form.get("client_secret") == SECRET:
            return self.answer(200, {"access_token": SECRET[::-1], "token_type": "bearer", "expires_in": 3600})
        self.answer(401, {"error": "invalid_client", "error_description": str(form)})

    def change(self, body):
        """Has pyiceberg check and apply the request."""
        try:
            match [urllib.parse.unquote(p) for p in self.path.split("/")[1:]]:
                case ["v1", "w", "1", "namespaces", namespace, "tables"]:
                    asked = json.loads(body)
                    key, schema = (*namespace.split("\x1f"), asked["name"]), Schema.model_validate(asked["schema"])
                    catalog.create_table(key, schema, "s3://logs/" + asked["name"], properties=asked["properties"])
                    self.answer(200, {})
                case ["v1", "w", "1", "namespaces", namespace, "tables", name]:
                    asked = CommitTableRequest.model_validate_json(body)
                    before, status = self.faults.pop(name, (lambda: None, 200))
                    before()
                    catalog.commit_table(catalog.load_table((*namespace.split("\x1f"), name)), asked.requirements, asked.updates)
                    self.answer(status, {})
        except (CommitFailedException, TableAlreadyExistsError) as conflict:
            self.answer(409, {"error": {"message": str(conflict)}})

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        match self.headers["Authorization"] == "Bearer " + SECRET[::-1] and [urllib.parse.unquote(p) for p in url.path.split("/")[1:]]:
            case False:
                self.answer(401, {"error": {"message": self.headers["Authorization"]}})
            case ["v1", "config"] if url.query == "warehouse=north":
                self.answer(200, {"defaults": {}, "overrides": {"prefix": "w/1"}})
            case ["v1", "w", "1", "namespaces", namespace, "tables", name] if catalog.table_exists(key := (*namespace.split("\x1f"), name)):
                table = catalog.load_table(key)
                self.answer(200, {"metadata-location": table.metadata_location, "metadata": json.loads(table.metadata.model_dump_json()), **self.extras.get(name, {})})
            case _:
                self.answer(404, {"error": {"message": "not found"}})

    def log_message(self, *args):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Rest)
threading.Thread(target=server.serve_forever, daemon=True).start()
URI = f"http://127.0.0.1:{server.server_port}"
rest = RestCatalog("rest", uri=URI, warehouse="north", token=SECRET[::-1], **S3)


def rows(first, day=1, count=40):
    """Rows of one day, with every kind of type. The last has the values that rounded statistics would leave out."""
    ids = range(first, first + count)
    midnight = dt.datetime(2024, 3, day, tzinfo=dt.UTC)
    return pa.table({
        "id": pa.array(ids, pa.int32()),
        "day": [midnight.date()] * count,
        "depot": [["Köln/Süd 1=%", None][i % 2] for i in ids],
        "at": [midnight + dt.timedelta(minutes=i % 100, microseconds=999) for i in ids],
        "local": [dt.datetime(1969, 12, 31, 23, 59, 59, 999_500 - i) for i in ids],
        "kg": pa.array([decimal.Decimal(i) / 4 for i in ids], pa.decimal128(9, 2)),
        "price": pa.array([decimal.Decimal("12345678901234567000.01") + i for i in ids], pa.decimal128(22, 2)),
        "ratio": pa.array([i / 10 if i % 9 else float("nan") for i in ids], pa.float32()),
        "note": [f"{'z' * 70}😀{i}" if i % 3 else None for i in ids],
        "nothing": pa.nulls(count, pa.string()),
        "fragile": [i % 5 == 0 for i in ids],
        "seal": [b"\xff%d" % i for i in ids],
        "box": [{"w": i, "h": -i} if i % 4 else None for i in ids],
        "stops": [[{"city": "Lyon", "n": i}, None] if i % 6 else None for i in ids],
        "tags": pa.array([[("k", {"v": i})] if i % 7 else None for i in ids], pa.map_(pa.string(), pa.struct([("v", pa.int64())]))),
    })


def few(first, day=1, count=40):
    return rows(first, day, count).select(["id", "day", "at"])


def data_file(path, partition, count, size, content=manifest.DataFileContent.DATA, **more):
    return manifest.DataFile.from_args(
        content=content, file_path=path, file_format=manifest.FileFormat.PARQUET, partition=partition, record_count=count, file_size_in_bytes=size, **more)


class Iceberg:
    def __init__(self, name, location, like, by=()):
        self.key = (*NAMESPACE, name)
        self.table = catalog.create_table(self.key, like.schema, location=location)
        with self.table.update_spec() as spec:
            for column, transform in by:
                spec.add_field(column, transforms.parse_transform(transform))

    def append(self, data):
        self.table.append(data)

    def replace(self, data):
        with self.table.transaction() as both:
            both.overwrite(data)

    def rows(self):
        return rest.load_table(self.key).scan().to_arrow()

    def files(self):
        return [task.file.file_path for task in self.table.scan().plan_files()]

    def replace_and_vacuum(self, data):
        old = self.files()
        self.replace(data)
        self.table.maintenance.expire_snapshots().older_than(dt.datetime.now(dt.UTC)).commit()
        for path in old:  # pyiceberg leaves that to others
            self.table.io.delete(path)

    def map_names(self):
        self.table.transaction().set_properties({"schema.name-mapping.default": self.table.schema().name_mapping.model_dump_json()}).commit_transaction()

    def add_file(self, data, partition=Record(MARCH_1), claimed_rows=None):
        """Adds a file that was written without Iceberg, and so has no field IDs."""
        path = f"{self.table.location()}/{uuid.uuid4()}.parquet"
        with self.table.io.new_output(path).create() as out:
            pq.write_table(data, out)
        with self.table.transaction() as change, change.update_snapshot().fast_append() as snapshot:
            snapshot.append_data_file(data_file(path, partition, claimed_rows or len(data), len(self.table.io.new_input(path))))

    def delete_by_equality(self, keys, by, add=None):
        """Commits equality deletes, and perhaps rows beside them, as Flink does. pyiceberg has the parts for that, but no method."""

        class Writer(manifest.ManifestWriterV2):
            _meta = property(lambda writer: {**super()._meta, "content": "deletes"})

            def content(self):
                return manifest.ManifestContent.DELETES

        table = self.table
        ids = [table.schema().find_field(name).field_id for name in by]
        narrow = table.metadata.model_copy(update={"schemas": [table.schema().select(*keys.column_names)]})  # or it writes the others as NULL
        with table.transaction() as change, change.update_snapshot().fast_append() as snapshot:
            with Writer(table.spec(), table.schema(), snapshot.new_manifest_output(), snapshot.snapshot_id, "deflate") as writer:
                for f in _dataframe_to_data_files(narrow, keys, table.io):
                    deletes = data_file(
                        f.file_path, f.partition, f.record_count, f.file_size_in_bytes, manifest.DataFileContent.EQUALITY_DELETES,
                        equality_ids=ids, lower_bounds=f.lower_bounds, upper_bounds=f.upper_bounds, null_value_counts=f.null_value_counts)
                    writer.add(manifest.ManifestEntry.from_args(status=manifest.ManifestEntryStatus.ADDED, snapshot_id=snapshot.snapshot_id, data_file=deletes))
            existing = snapshot._existing_manifests
            snapshot._existing_manifests = lambda: existing() + [writer.to_manifest_file()]
            empty = data_file(table.location() + "/data/empty.parquet", f.partition, 0, 1)
            for added in _dataframe_to_data_files(table.metadata, add, table.io) if add else [empty]:
                snapshot.append_data_file(added)


def upserts(name, location):
    """A table with equality deletes, which pyiceberg cannot read. Each row has its own n, and the comments say which are deleted."""
    schema = pa.schema({"n": pa.int32(), "depot": pa.string(), "id": pa.int32(), "tag": pa.string(), "box": pa.struct({"h": pa.int64(), "w": pa.int64()})})

    def some(*values, columns=schema.names):
        return pa.Table.from_pylist([dict(zip(columns, row)) for row in values], pa.schema(map(schema.field, columns)))

    box = {"h": 7, "w": 1}
    t = tables[name] = Iceberg(name, location, some(), [("depot", "identity")])
    t.append(some((1, "a", 1, "x", box), (2, "b", 1, "x", box), (3, "a", 2, None, box), (4, "a", 2, "y", box), (5, "a", None, "x", box),
                  (6, "b", 3, "gone", box), (7, "b", 4, "x", None), (8, "a", 5, "x", {"h": 1, "w": 7}), (9, "b", None, "x", box)))
    t.delete_by_equality(some((0, "a", 1, "other", box)), ["id"], add=some((10, "a", 1, "x", box)))  # 1; 2 is in another partition
    t.delete_by_equality(some(("a", 2, None), ("a", 5, "y"), columns=["depot", "id", "tag"]), ["tag", "id"])  # 3
    t.delete_by_equality(some(("a", None), ("a", 99), columns=["depot", "id"]), ["id"])  # 5, though the bounds do not overlap
    t.table.update_spec().remove_field("depot").commit()
    t.delete_by_equality(some(("gone",), columns=["tag"]), ["tag"])  # 6, since deletes without a partition apply to all
    t.delete_by_equality(some(({"h": 0, "w": 7},), ({"h": 0, "w": None},), columns=["box"]), ["box.w"])  # 7 and 8
    t.append(some((11, "a", 1, "gone", None)))
    t.table.update_schema().delete_column("tag").rename_column("id", "parcel").commit()
    t.table.update_schema().add_column("tag", types.StringType()).update_column("parcel", types.LongType()).commit()


class Delta:
    def __init__(self, location, like, by=(), **properties):
        self.location = location
        deltalake.DeltaTable.create(location, like.schema, partition_by=list(by), configuration=properties)

    table = property(lambda self: deltalake.DeltaTable(self.location))

    def append(self, data, **options):
        deltalake.write_deltalake(self.location, data, mode="append", **options)

    def replace(self, data, **options):
        deltalake.write_deltalake(self.location, data, mode="overwrite", **options)

    def rows(self):
        read = pa.table(deltalake.QueryBuilder().register("t", self.table).execute("SELECT * FROM t").read_all())
        by = self.table.metadata().partition_columns  # the protocol makes an empty value of these NULL, which delta-rs does not
        found = [{name: None if name in by and value == "" else value for name, value in row.items()} for row in read.to_pylist()]
        return pa.Table.from_pylist(found, pa.schema(self.table.schema()))  # pyarrow cannot write its string views

    def files(self):
        return [urllib.parse.unquote(uri) for uri in self.table.file_uris()]

    def replace_and_vacuum(self, data):
        self.replace(data)
        self.table.vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)

    def commit(self, *actions):
        """Writes to the log of a table in a folder what deltalake reads, but does not write."""
        pathlib.Path(f"{self.location}/_delta_log/{self.table.version() + 1:020}.json").write_text("\n".join(map(json.dumps, actions)))


def inline_vector(*places):
    data = bytes.fromhex("d1d33964") + pyroaring.BitMap64(places).serialize()
    digits = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
    text = "".join(digits[word // 85**i % 85] for (word,) in struct.iter_unpack(">I", data + bytes(-len(data) % 4)) for i in range(4, -1, -1))
    return {"storageType": "i", "pathOrInlineDv": text, "sizeInBytes": len(data), "cardinality": len(places)}


def iceberg_life(name, location):
    t = tables[name] = Iceberg(name, location, rows(0), [("depot", "identity")])
    yield "a table without a snapshot"
    t.append(rows(0))
    t.append(rows(100))
    t.table.delete("id < 10 OR id = 120")
    t.table.overwrite(rows(130, count=5).set_column(10, "fragile", [[True] * 5]), "id >= 130 AND id < 135")
    yield "appends, a delete and an update"
    with t.table.update_spec() as spec:
        spec.remove_field("depot").add_identity("day").add_field("id", transforms.BucketTransform(2))
    t.append(rows(200))
    with t.table.update_spec() as spec:
        spec.remove_field("id_bucket_2")
    # It lacks the column that its partition gives. It has no NULL list or map of structs, which pyiceberg would read as empty.
    t.map_names()
    t.add_file(rows(302, count=4).drop_columns(["day", "box", "fragile", "nothing"]), Record(MARCH_1))
    yield "other partitions, and an imported file"
    for fields in (dict.fromkeys(("id", "at", "local", "kg", "price", "ratio"), "identity"), {"at": "hour", "local": "month"}, {"at": "year", "id": "truncate[2]"}):
        with t.table.update_spec() as spec:
            for column, transform in fields.items():
                spec.add_field(column, transforms.parse_transform(transform))
        t.append(rows(401, count=2))
        with t.table.update_spec() as spec:
            for field in t.table.spec().fields[1:]:
                spec.remove_field(field.name)
    with t.table.update_schema() as schema:
        schema.rename_column("note", "was_note").rename_column("box.w", "was_w").rename_column("stops.element.city", "town").rename_column("tags.value.v", "u")
        schema.delete_column("seal").delete_column("fragile").update_column("id", types.LongType())
        schema.update_column("ratio", types.DoubleType()).update_column("kg", types.DecimalType(12, 2))
    with t.table.update_schema() as schema:
        schema.rename_column("nothing", "note").rename_column("box.h", "w").add_column("fragile", types.StringType())
        schema.add_column("tracking", types.UUIDType()).add_column("opens", types.TimeType())
    yield "renamed, dropped and promoted columns"
    t.append(pa.table({"id": [1 << 40], "day": [dt.date(2024, 3, 1)], "note": ["new"], "fragile": ["very"], "stops": [[{"town": "Gent"}]],
                       "tags": pa.array([[("k", {"u": 1})]], pa.map_(pa.string(), pa.struct([("u", pa.int64())]))),
                       "tracking": pa.array([uuid.UUID(int=1 << 127).bytes], pa.uuid()), "opens": [dt.time(8, 0, 0, 5)]}))
    t.table.manage_snapshots().create_branch(t.table.current_snapshot().snapshot_id, "audit").commit()
    t.table.delete("id < 1000", branch="audit")
    yield "a file of the new schema, and a branch"


def delta_life(name, location):
    t = tables[name] = Delta(location, rows(0), ["depot", "day"], **{"delta.logRetentionDuration": "interval 0 seconds"})
    yield "a table without files"
    t.append(rows(0))
    t.append(rows(100))
    t.table.delete("id < 10 OR id = 120")
    t.table.update({"fragile": "true"}, predicate="id >= 130")
    yield "appends, a delete and an update"
    t.table.create_checkpoint()
    t.table.cleanup_metadata()
    t.append(rows(200).append_column("extra", [["x"] * 40]), schema_mode="merge")
    t.table.delete("id = 21")
    yield "a checkpoint, a new column, and a file that is removed after the checkpoint"
    before = t.table.version()
    t.replace(rows(300, count=4).drop_columns(["seal"]), schema_mode="overwrite", partition_by=["at", "kg", "fragile", "id"])
    yield "other partitions, and a dropped column"
    t.table.restore(before)
    t.table.optimize.compact()
    yield "a restore and a compaction"
    paths = [pathlib.Path(location).with_name("outside.parquet"), pathlib.Path(location, "bare.parquet")]
    for path in paths:
        pq.write_table(rows(400).drop_columns(["depot", "day"]), path)
    add = {"size": paths[0].stat().st_size, "partitionValues": {"depot": "", "day": None}, "modificationTime": 0, "dataChange": True}
    features = ["deletionVectors", "timestampNtz"]
    t.commit({"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": features, "writerFeatures": features}},
             {"add": {**add, "path": paths[0].as_uri()}},
             {"add": {**add, "path": "bare.parquet", "stats": '{"numRecords":40}', "deletionVector": inline_vector(0, 7, 39)}})
    yield "a file outside the folder and without statistics, and an inline deletion vector"


def mapped_life(name, location):
    t = tables[name] = Delta(location, rows(0), ["depot"], **{"delta.columnMapping.mode": "name"})
    t.append(rows(0))
    t.table.delete("id < 10")
    yield "column mapping"
    t.table.alter.drop_columns(["fragile"])
    t.table.alter.add_columns(deltalake.Field("fragile", "string"))
    t.table.create_checkpoint()
    yield "a column that is dropped and added again"


def many(name, kind, location, days, files_each):
    """A table with one commit for each day, of files with statistics of 20 columns. They are links to one small file a day."""
    data = pa.table({"day": [dt.date(2024, 3, 1)], **{f"c{i}": [i] for i in range(20)}})
    t = tables[name] = Delta(location, data, ["day"]) if kind == "Delta" else Iceberg(name, location, data, [("day", "identity")])
    if kind == "Iceberg":
        t.map_names()
    for day in range(days):
        paths = [f"{location}/{day}-{i}.parquet" for i in range(files_each)]
        pq.write_table(data.drop_columns(["day"]), paths[0])
        size = os.path.getsize(paths[0])
        for path in paths[1:]:
            os.link(paths[0], path)
        if kind == "Delta":
            bounds = {f"c{i}": i for i in range(20)}
            stats = json.dumps({"numRecords": 1, "minValues": bounds, "maxValues": bounds, "nullCount": dict.fromkeys(bounds, 0)})
            values = {"day": str(dt.date(2024, 3, 1) + dt.timedelta(day))}
            t.table.create_write_transaction([deltalake.transaction.AddAction(os.path.basename(p), size, values, 0, True, stats) for p in paths], "append", data.schema, ["day"])
            continue
        bounds = {i + 2: struct.pack("<q", i) for i in range(20)}
        with t.table.transaction() as change, change.update_snapshot().fast_append() as snapshot:
            for path in paths:
                snapshot.append_data_file(data_file(path, Record(MARCH_1 + day), 1, size, lower_bounds=bounds, upper_bounds=bounds, null_value_counts=dict.fromkeys(bounds, 0)))
    if kind == "Delta":
        t.table.create_checkpoint()


def adopt(name):
    """Takes up a table as braid has left it."""
    t = tables[name] = Iceberg.__new__(Iceberg)
    t.key = (*NAMESPACE, name)
    t.table = catalog.load_table(t.key)
    return t


def prunes_alike(name, *filters):
    """Fails if a table's partition values or bounds hide a row from a filter. It gives the number of files that each filter reads."""
    table = adopt(name).table
    for text in filters:
        assert len(table.scan(text).to_arrow()) == len(tables["source"].table.scan(text).to_arrow()), text
    return " ".join(str(len(table.scan(text).plan_files())) for text in filters)


class Held:
    """Holds a table's next commit inside the catalog."""

    def __init__(self, name):
        self.reached, self.released = threading.Event(), threading.Event()
        Rest.faults[name] = (self.wait, 200)

    def wait(self):
        self.thread = threading.current_thread()
        self.reached.set()
        self.released.wait()

    def release(self):
        self.released.set()
        self.thread.join()


def save(name, path):
    """Writes the rows that the table's own library reads."""
    pq.write_table(tables[name].rows(), path, write_statistics=False)  # they would hide NaN from the oracle


tables, lives = {}, {}
for line in sys.stdin:
    try:
        reply = {"value": eval(line)}
    except Exception:
        reply = {"error": traceback.format_exc()}
    print(json.dumps(reply, default=str), flush=True)
os._exit(0)  # the libraries' threads may hang or abort in a tidy exit
