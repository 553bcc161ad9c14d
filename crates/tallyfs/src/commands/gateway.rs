use std::num::NonZero;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::{OptionFuture, join};
use gateway::Config;
use protocol::{Addr, FilePath, Role};
use tls::Certificate;

use crate::exit::Exit;
use crate::{Global, node, public_certificate, signals, units};

/// Run an HTTP gateway, which appends what is POSTed to /v1/files/PATH and streams it back to a GET
///
/// With --kafka it serves Kafka's clients too. --memory and --max-connections then apply to each of the two ports.
///
/// --timeout is for the whole of a request [default: 20s]. One token gets about half of each limit at most.
#[derive(clap::Args)]
pub struct Gateway {
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr, default_value = "127.0.0.1:7480")]
    listen: Addr,
    /// The largest body, before or after decompression [default: 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    max_body: Option<u64>,
    /// What all appends under way may hold, before more get 429 [default: 512MiB]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    memory: Option<u64>,
    /// How appended records are stored: "zstd", or "none"
    #[arg(long, value_name = "CODEC", default_value = "zstd", env = "TALLYFS_COMPRESSION")]
    compression: client::Compression,
    /// Reads and tails at once, before more get 429 [default: 256]
    #[arg(long, value_name = "N")]
    max_reads: Option<NonZero<u32>>,
    /// Clients' connections at once, shared between their tokens [default: 8192]
    #[arg(long, value_name = "N")]
    max_connections: Option<NonZero<usize>>,
    /// Also serve files to S3's clients, read-only, on this address
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr)]
    s3: Option<Addr>,
    /// Also speak Kafka's protocol, on this address
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr)]
    kafka: Option<Addr>,
    /// Where Kafka's clients reach this gateway, if not at --kafka. Each gateway needs an address of its own
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr, requires = "kafka")]
    kafka_advertise: Option<Addr>,
    /// The directory whose files, and directories of partitions, are Kafka's topics [default: /queues]
    #[arg(long, value_name = "PATH", requires = "kafka")]
    kafka_root: Option<FilePath>,
    #[command(flatten)]
    public_certificate: public_certificate::Options,
    #[command(flatten)]
    hosts: node::Hosts,
    #[command(flatten)]
    node: node::Options,
}

impl Gateway {
    pub fn run(self, global: &Global) -> Result<()> {
        let usual = Config::default();
        let config = Config {
            body_bytes: self.max_body.map_or(usual.body_bytes, |bytes| bytes as usize),
            memory_bytes: self.memory.map_or(usual.memory_bytes, |bytes| bytes as usize),
            compression: self.compression,
            reads: self.max_reads.map_or(usual.reads, NonZero::get),
            connections: node::connection_limits(usual.connections, self.max_connections),
            timeout: global.cluster.timeout().unwrap_or(usual.timeout),
            ..usual
        };
        if config.memory_bytes / 4 < config.body_bytes {
            return Err(Exit::Usage.because("--memory must be at least four times --max-body"));
        }
        let public = self.public_certificate.watch(global.cluster.login.credentials_file().is_some())?;
        let certificate_at =
            |listen: &Addr| self.node.certificate_showing(public.clone(), Role::Gateway, listen, global);
        let certificate = certificate_at(&self.listen)?;
        // That refuses an open port beyond this machine.
        self.s3.as_ref().map(certificate_at).transpose()?;
        let kafka = self.kafka_options(&config, global, certificate_at)?;
        let options = gateway::StartOptions {
            certificate,
            allowed_hosts: self.hosts.allowed(self.s3.iter().chain([&self.listen])),
            s3: self.s3,
            listen: self.listen,
            coordinators: global.cluster.addrs(),
            config,
        };
        node::block_on(self.node.threads, serve(options, kafka))
    }

    fn kafka_options(
        &self,
        http: &Config,
        global: &Global,
        certificate_at: impl Fn(&Addr) -> Result<Option<Certificate>>,
    ) -> Result<Option<kafka::StartOptions>> {
        let Some(listen) = &self.kafka else { return Ok(None) };
        node::check_advertised(listen, self.kafka_advertise.as_ref(), "--kafka-advertise")?;
        let usual = kafka::Config::default();
        Ok(Some(kafka::StartOptions {
            listen: listen.clone(),
            advertise: self.kafka_advertise.clone(),
            coordinators: global.cluster.addrs(),
            certificate: certificate_at(listen)?,
            config: kafka::Config {
                root: self.kafka_root.clone().unwrap_or(usual.root),
                memory_bytes: http.memory_bytes,
                connections: http.connections,
                client: client::Config { timeout: http.timeout, ..usual.client },
                ..usual
            },
        }))
    }
}

async fn serve(options: gateway::StartOptions, kafka: Option<kafka::StartOptions>) -> Result<()> {
    let stop = signals::node_stop_requested()?;
    // This comes first, so that a gateway whose /health answers has all its ports.
    let kafka = OptionFuture::from(kafka.map(start_kafka)).await.transpose()?;
    let gateway = gateway::Gateway::start(options).await?;
    if let Some(stats) = kafka.as_ref().map(kafka::Port::watch_stats) {
        gateway.add_metrics(move |scrape| add_kafka_metrics(scrape, stats()));
    }
    tracing::info!(addr = %gateway.addr(), "the gateway is listening");
    stop.await;
    let timeout = if kafka.is_some() { kafka::Port::LEAVE_TIMEOUT } else { node::LEAVE_TIMEOUT };
    node::leave_in_time(
        timeout,
        join(gateway.leave(), OptionFuture::from(kafka.map(kafka::Port::leave))).map(drop),
    )
    .await;
    Ok(())
}

async fn start_kafka(options: kafka::StartOptions) -> Result<kafka::Port> {
    let listen = options.listen.clone();
    let port = kafka::Port::start(options).await.with_context(|| format!("can't listen on {listen}"))?;
    tracing::info!(kafka = %port.addr(), "the port for Kafka's clients is open");
    Ok(port)
}

fn add_kafka_metrics(scrape: &mut monitor::Scrape, stats: kafka::Stats) {
    scrape.counters(("kafka_requests", "api"), "Requests of Kafka's clients, by call", stats.requests);
    scrape.counter("kafka_received_bytes", "The bodies of those requests", stats.received_bytes);
    scrape.counter("kafka_sent_bytes", "The responses to them", stats.sent_bytes);
    scrape.counter("kafka_failed_logins", "SASL logins with a bad token", stats.failed_logins);
    scrape.gauge("kafka_connections", "Open connections of Kafka's clients", stats.connections);
    scrape.gauge(
        "kafka_registered",
        "1 while the leader lists this gateway for Kafka's clients",
        usize::from(stats.is_registered),
    );
}
