use std::time::{Duration, SystemTime};

use anyhow::Result;
use client::{ConsumerInfo, Moment, Start};
use protocol::messages::consumers::ConsumerName;
use protocol::{FilePath, RecordNumber};
use serde_json::{Value, json};

use crate::output::say;
use crate::units::show_count;
use crate::{Global, output};

/// See how far behind consumers are, or move, give or remove one
#[derive(clap::Subcommand)]
pub enum Consumer {
    /// Show each consumer's place, and its lag in records and in time
    List {
        /// Only the consumers of this file, or of the files beneath this directory
        #[arg(default_value = "/")]
        path: FilePath,
    },
    /// Describe one consumer
    Show(Named),
    /// Move a consumer. Whatever is running under its name stops, and goes on from there when it is started again
    Seek {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        to: Destination,
        /// Make the consumer if it doesn't exist
        #[arg(long)]
        create: bool,
    },
    /// Give a consumer or a Kafka group to another token. It keeps its place, and whatever was running it stops
    ///
    /// If the path is a directory, this gives every consumer of that name beneath it. It is safe to repeat.
    Give {
        #[command(flatten)]
        named: Named,
        /// The token's id, as shown by `token list`
        #[arg(long, value_name = "ID")]
        to: String,
    },
    /// Remove a consumer, and forget its place
    Rm(Named),
}

#[derive(clap::Args)]
pub struct Named {
    name: ConsumerName,
    path: FilePath,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Destination {
    /// To the oldest record
    #[arg(long)]
    to_beginning: bool,
    /// Past every record that has been acknowledged. In a busy wide file, the last second of them may remain
    #[arg(long)]
    to_end: bool,
    /// To the record with this number
    #[arg(long, value_name = "N")]
    to_number: Option<u64>,
    /// To the first record from this time on: RFC 3339, a date, or such as 2h for that long ago
    #[arg(long, value_name = "TIME", value_parser = client::parse_time)]
    to_time: Option<SystemTime>,
}

impl Destination {
    fn start(&self) -> Start {
        let edge = if self.to_end { Start::End } else { Start::Beginning };
        self.to_number
            .map(|number| Start::Number(RecordNumber(number)))
            .or(self.to_time.map(Start::Time))
            .unwrap_or(edge)
    }
}

impl Consumer {
    pub async fn run(self, global: &Global) -> Result<()> {
        let asked = Moment::now();
        let client = global.cluster.connect().await?;
        match self {
            Self::List { path } => list(&client.list_consumers(path.as_str()).await?, global.json),
            Self::Show(Named { name, path }) => {
                show(&client.consumer_info(name.as_str(), path.as_str()).await?, global.json)
            }
            Self::Seek { named: Named { name, path }, to, create } => {
                let place = client
                    .seek_consumer_as_of(name.as_str(), path.as_str(), to.start(), create, asked)
                    .await?;
                if global.json {
                    return output::json(&json!({ "name": name, "path": path, "place": place }));
                }
                say!("{name} goes on from number {place} of {path}.");
                Ok(())
            }
            Self::Give { named: Named { name, path }, to } => {
                let token = super::token::parse_id(&to)?;
                let paths = client.give_consumer(name.as_str(), path.as_str(), token).await?;
                if global.json {
                    return output::json(
                        &json!({ "name": name, "paths": paths, "token": token.to_string() }),
                    );
                }
                paths.iter().for_each(|path| say!("{name} of {path} belongs to token {token}."));
                Ok(())
            }
            Self::Rm(Named { name, path }) => {
                Ok(client.remove_consumer(name.as_str(), path.as_str()).await?)
            }
        }
    }
}

fn list(consumers: &[ConsumerInfo], as_json: bool) -> Result<()> {
    if as_json {
        return output::json(&Value::from_iter(consumers.iter().map(monitor::describe_consumer)));
    }
    let row = |it: &ConsumerInfo| {
        [
            it.name.clone(),
            it.path.clone(),
            kind(it),
            it.place.to_string(),
            show_count(it.lag_records),
            lag(it),
            retention(it),
        ]
    };
    output::listing(["NAME", "PATH", "KIND", "PLACE", "LAG", "AGE", "RETENTION"], consumers.iter().map(row))
}

fn show(consumer: &ConsumerInfo, as_json: bool) -> Result<()> {
    if as_json {
        return output::json(&monitor::describe_consumer(consumer));
    }
    output::info([
        ("name", consumer.name.clone()),
        ("path", consumer.path.clone()),
        ("kind", kind(consumer)),
        ("place", format!("number {}", consumer.place)),
        ("unfinished batches", consumer.unfinished_batches.to_string()),
        ("lag in records", show_count(consumer.lag_records)),
        ("lag in time", lag(consumer)),
        ("retention", retention(consumer)),
    ])
}

fn kind(consumer: &ConsumerInfo) -> String {
    if consumer.is_shared { "shared" } else { "single" }.to_owned()
}

fn lag(consumer: &ConsumerInfo) -> String {
    humantime::format_duration(Duration::from_secs(consumer.lag.as_secs())).to_string()
}

fn retention(consumer: &ConsumerInfo) -> String {
    match consumer.retention_percent {
        _ if consumer.is_overtaken => "overtaken".to_owned(),
        Some(percent) => format!("{percent}% used"),
        None => "-".to_owned(),
    }
}
