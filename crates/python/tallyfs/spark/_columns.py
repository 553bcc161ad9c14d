"""The columns that Spark sees, and reading a split into them."""

from collections.abc import Iterable, Iterator

import pyarrow  # type: ignore[import-untyped, unused-ignore]
from pyspark.sql.datasource import InputPartition
from pyspark.sql.pandas.types import to_arrow_schema
from pyspark.sql.types import ArrayType, BinaryType, DataType, LongType, StringType, StructField, StructType, TimestampType

from .. import FileSystem, Scan, Split, _allowed
from ..errors import Invalid
from ._options import Options

# Spark's own reader of files gives a task about this many small ones.
_FILES_PER_TASK_MAX = 32

_HEADER = StructType([StructField("key", StringType()), StructField("value", BinaryType())])

_COLUMNS: dict[str, DataType] = {
    "offset": LongType(),
    "writer": LongType(),
    "seq": LongType(),
    "number": LongType(),
    "stamp": TimestampType(),
    "time": TimestampType(),
    "key": BinaryType(),
    "data": BinaryType(),
    "headers": ArrayType(_HEADER),
    "path": StringType(),
}


def schema_of(names: Iterable[str]) -> StructType:
    try:
        return StructType([StructField(name, _COLUMNS[name]) for name in names])
    except KeyError as unknown:
        raise Invalid(f"there is no column {unknown}; there are {', '.join(_COLUMNS)}") from None


def check_schema(schema: StructType) -> StructType:
    """A user's own schema may choose among the columns, but may not change their types."""
    for given, known in zip(schema, schema_of(schema.names), strict=True):
        if given.dataType != known.dataType:
            raise Invalid(f"the column {given.name} is {known.dataType.simpleString()}; cast it after loading")
    return schema


def partitions_of(splits: Iterable[Split], target_bytes: int) -> list[InputPartition]:
    """Gives each split a task, except that small files share one."""
    groups: list[list[Split]] = []
    for split in splits:
        last = groups[-1] if groups else []
        has_room = 0 < len(last) < _FILES_PER_TASK_MAX and sum(it.size for it in last) + split.size <= target_bytes
        if has_room and last[-1].path != split.path:
            last.append(split)
        else:
            groups.append([split])
    return [InputPartition(tuple(group)) for group in groups]


def read_partition(
    fs: FileSystem, partition: InputPartition | None, schema: StructType, options: Options
) -> Iterator[pyarrow.RecordBatch]:
    """Reads the splits that are the partition's value. Where a plan has no partitions, Spark makes up an empty one."""
    if partition is None or partition.value is None:
        return
    arrow_schema = to_arrow_schema(schema, timezone="UTC")
    scan = Scan(fs, partition.value, _allowed=_allowed(options.allow_repeats, options.allow_gaps), columns=tuple(schema.names))
    with pyarrow.RecordBatchReader.from_stream(scan) as batches:
        for batch in batches:
            # Spark has no unsigned integers. A view keeps their bits, and copies nothing.
            columns = [column.view(kind) for column, kind in zip(batch.columns, arrow_schema.types, strict=True)]
            yield pyarrow.RecordBatch.from_arrays(columns, schema=arrow_schema)
