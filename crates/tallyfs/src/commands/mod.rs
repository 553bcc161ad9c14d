//! Every command. Each file has its arguments and a `run`.

mod accept_loss;
mod append;
mod backup;
mod bench;
mod cat;
mod certify;
mod chunkserver;
mod coding;
mod completions;
mod consume;
mod consumer;
mod coordinator;
mod demo;
mod dev;
mod drain;
mod du;
mod fsck;
mod gateway;
mod init;
mod inspect;
mod locate;
mod ls;
mod member;
mod mkdir;
mod mv;
mod quota;
mod repair;
mod restore;
mod retention;
mod rm;
mod server;
mod snapshot;
mod stat;
mod status;
mod tail;
mod token;
mod trash;
mod trim;
mod undelete;
mod upgrade;
mod width;

use std::num::NonZero;

use anyhow::Result;

use crate::Global;
use crate::node::block_on;
use crate::signals::unless_stopped;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Demo),
    Dev(dev::Dev),
    Coordinator(coordinator::Coordinator),
    Chunkserver(chunkserver::Chunkserver),
    Gateway(gateway::Gateway),
    Init(init::Init),
    Append(append::Append),
    Cat(cat::Cat),
    Tail(tail::Tail),
    Consume(consume::Consume),
    #[command(subcommand)]
    Consumer(consumer::Consumer),
    Ls(ls::Ls),
    Stat(stat::Stat),
    Du(du::Du),
    Mkdir(mkdir::Mkdir),
    Mv(mv::Mv),
    Rm(rm::Rm),
    Undelete(undelete::Undelete),
    #[command(subcommand)]
    Trash(trash::Trash),
    #[command(subcommand)]
    Snapshot(snapshot::Snapshot),
    Trim(trim::Trim),
    Retention(retention::Retention),
    Width(width::Width),
    Coding(coding::Coding),
    Status(status::Status),
    Member(member::Member),
    #[command(subcommand)]
    Token(token::Token),
    Quota(quota::Quota),
    Certify(certify::Certify),
    Locate(locate::Locate),
    Fsck(fsck::Fsck),
    Inspect(inspect::Inspect),
    #[command(subcommand)]
    Server(server::Server),
    #[command(subcommand)]
    Repair(repair::Repair),
    #[command(subcommand)]
    Upgrade(upgrade::Upgrade),
    Backup(backup::Backup),
    Restore(restore::Restore),
    AcceptLoss(accept_loss::AcceptLoss),
    Bench(bench::Bench),
    Completions(completions::Completions),
}

/// Enough for one stream of records. Hundreds of these commands may run at once, as from a shell loop.
const FEW_THREADS: Option<NonZero<usize>> = NonZero::new(2);

impl Command {
    pub fn is_node(&self) -> bool {
        matches!(self, Self::Coordinator(_) | Self::Chunkserver(_) | Self::Gateway(_))
    }

    /// Nodes have credentials of their own, and some commands talk to no cluster but one that they start.
    pub fn logs_in(&self) -> bool {
        match self {
            Self::Demo(_) | Self::Dev(_) | Self::Certify(_) | Self::Inspect(_) => false,
            Self::Init(init) => !init.is_offline(),
            _ => !self.is_node(),
        }
    }

    pub fn run(self, global: &Global) -> Result<()> {
        match self {
            Self::Coordinator(command) => command.run(global),
            Self::Chunkserver(command) => command.run(global),
            Self::Gateway(command) => command.run(global),
            Self::Demo(command) => block_on(None, command.run(global)),
            Self::Bench(command) => block_on(None, unless_stopped(command.run(global))),
            Self::Dev(command) => block_on(FEW_THREADS, command.run()),
            Self::Init(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Append(command) => block_on(FEW_THREADS, command.run(global, append::StopSignal::start()?)),
            Self::Cat(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Tail(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Consume(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Consumer(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Ls(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Stat(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Du(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Mkdir(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Mv(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Rm(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Undelete(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Snapshot(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Trash(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Trim(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Retention(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Coding(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Width(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Fsck(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Server(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Repair(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Status(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Member(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Token(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Quota(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Certify(command) => command.run(),
            Self::Locate(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Upgrade(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Backup(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Restore(command) => block_on(FEW_THREADS, command.run(global)),
            Self::AcceptLoss(command) => block_on(FEW_THREADS, command.run(global)),
            Self::Completions(command) => command.run(),
            Self::Inspect(command) => block_on(FEW_THREADS, command.run(global)),
        }
    }
}
