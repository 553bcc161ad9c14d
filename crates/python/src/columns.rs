//! The columns that a scan can have, and building Arrow batches of them.

use std::iter;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use arrow_array::builder::{BinaryBuilder, ListBuilder, StringBuilder, StructBuilder};
use arrow_array::{
    ArrayRef, BinaryArray, RecordBatch, RecordBatchOptions, StringArray, TimestampMicrosecondArray,
    UInt64Array,
};
use arrow_schema::{DataType, Field, Schema};
use client::{Error, Record};

type Build = fn(&[Record], &str) -> ArrayRef;

/// Each column's name, whether it may be null, and how it is made from some records and their file's path.
const COLUMNS: [(&str, bool, Build); 10] = [
    ("offset", false, |records, _| integers(records, |it| it.offset.0)),
    ("writer", false, |records, _| integers(records, |it| it.writer.0)),
    ("seq", false, |records, _| integers(records, |it| it.sequence.0)),
    ("data", true, |records, _| data(records)),
    ("number", true, |records, _| {
        Arc::new(UInt64Array::from_iter(records.iter().map(|it| Some(it.number?.0))))
    }),
    ("time", true, |records, _| times(records, |it| it.time)),
    ("stamp", true, |records, _| times(records, |it| it.stamp)),
    ("key", true, |records, _| Arc::new(BinaryArray::from_iter(records.iter().map(|it| it.key.as_deref())))),
    ("headers", false, |records, _| headers(records)),
    ("path", false, |records, path| {
        Arc::new(StringArray::from_iter_values(iter::repeat_n(path, records.len())))
    }),
];

#[derive(Clone)]
pub struct Columns(Vec<(&'static str, bool, Build)>);

impl Columns {
    pub fn named(names: &[String]) -> Result<Self, Error> {
        let find = |name: &String| {
            COLUMNS.into_iter().find(|(known, ..)| known == name).ok_or_else(|| {
                let known = COLUMNS.map(|(known, ..)| known).join(", ");
                Error::Invalid(format!("a scan has no column {name:?}; it has {known}"))
            })
        };
        names.iter().map(find).collect::<Result<_, _>>().map(Self)
    }

    pub fn batch(&self, records: &[Record], path: &str) -> RecordBatch {
        let column = |&(name, is_nullable, build): &(&str, bool, Build)| {
            let array = build(records, path);
            (Field::new(name, array.data_type().clone(), is_nullable), array)
        };
        let (fields, arrays): (Vec<_>, _) = self.0.iter().map(column).unzip();
        let options = RecordBatchOptions::new().with_row_count(Some(records.len()));
        RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options)
            .expect("the columns fit the schema")
    }
}

fn integers(records: &[Record], field: impl Fn(&Record) -> u64) -> ArrayRef {
    Arc::new(UInt64Array::from_iter_values(records.iter().map(field)))
}

fn data(records: &[Record]) -> ArrayRef {
    let mut data = BinaryBuilder::with_capacity(records.len(), records.iter().map(|it| it.data.len()).sum());
    records.iter().for_each(|record| data.append_option((!record.is_null).then_some(&record.data)));
    Arc::new(data.finish())
}

fn times(records: &[Record], field: impl Fn(&Record) -> Option<SystemTime>) -> ArrayRef {
    let micros = |record: &Record| Some(field(record)?.duration_since(UNIX_EPOCH).ok()?.as_micros() as i64);
    Arc::new(TimestampMicrosecondArray::from_iter(records.iter().map(micros)).with_timezone("UTC"))
}

/// A list of pairs, as Spark gives Kafka's headers, since a name may come more than once.
fn headers(records: &[Record]) -> ArrayRef {
    let fields = vec![Field::new("key", DataType::Utf8, true), Field::new("value", DataType::Binary, true)];
    let mut lists = ListBuilder::new(StructBuilder::from_fields(fields, 0));
    for record in records {
        let pairs = lists.values();
        for (name, value) in record.headers.iter_with_nulls() {
            pairs.field_builder::<StringBuilder>(0).expect("a name is text").append_value(name);
            pairs.field_builder::<BinaryBuilder>(1).expect("a value is bytes").append_option(value);
            pairs.append(true);
        }
        lists.append(true);
    }
    Arc::new(lists.finish())
}
