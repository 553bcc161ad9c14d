"""Reading what a file or a directory holds now, or a window of it."""

from collections.abc import Iterator
from typing import Any

from pyspark.sql.datasource import DataSourceReader, InputPartition
from pyspark.sql.types import StructType

from .. import _numbers
from .._times import window
from ._columns import partitions_of, read_partition
from ._options import Options


class BatchReader(DataSourceReader):
    """It must not have `pushFilters`. Spark keeps the partitions that a filter has pruned, and gives them to a later query of
    the same data frame that has no filter, which would then miss records.
    """

    def __init__(self, options: Options, schema: StructType) -> None:
        options.refuse("a batch read", "batch_bytes")
        self.options = options
        self.schema = schema
        self.fs = options.connect()

    def partitions(self) -> list[InputPartition]:
        splits = self.fs._splits(
            self.options.path,
            self.options.split_bytes,
            _numbers(self.options.from_number, self.options.to_number),
            window(self.options.since, self.options.until),
            number_order=False,
            with_numbers="number" in self.schema.names,
        )
        return partitions_of(splits, self.options.split_bytes)

    def read(self, partition: InputPartition | None) -> Iterator[Any]:
        return read_partition(self.fs, partition, self.schema, self.options)
