"""Tallyfs as a source of Spark's data frames, for batches and for streams. It needs pyspark 4.2 or later, and pyarrow.

    tallyfs.spark.register(spark)
    clicks = spark.read.format("tallyfs").load("/queues/clicks")

The driver only plans. Each executor reads its splits straight from the chunkservers.
"""

from pyspark.sql import SparkSession
from pyspark.sql.datasource import DataSource
from pyspark.sql.types import StructType

from ._batch import BatchReader
from ._columns import check_schema, schema_of
from ._options import Options
from ._stream import StreamReader

__all__ = ["TallyfsDataSource", "register"]


def register(spark: SparkSession) -> None:
    """Gives a session the format "tallyfs"."""
    spark.dataSource.register(TallyfsDataSource)


class TallyfsDataSource(DataSource):
    """A file, or all the files beneath a directory, with a row for each record."""

    @classmethod
    def name(cls) -> str:
        return "tallyfs"

    def schema(self) -> StructType:
        return schema_of(Options.parse(self.options).columns)

    def reader(self, schema: StructType) -> BatchReader:
        return BatchReader(Options.parse(self.options), check_schema(schema))

    def streamReader(self, schema: StructType) -> StreamReader:
        return StreamReader(Options.parse(self.options), check_schema(schema))
