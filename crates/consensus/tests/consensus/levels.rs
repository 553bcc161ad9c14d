//! Proposals to a group that has yet to reach the newest level.

use protocol::level::{Level, Since};
use protocol::{Addr, LogIndex};
use rpc::{Identity, Router};
use tallyfs_consensus::{BadPart, Config, Consensus, PartId, StartOptions, StateMachine};

/// A command sets its level, and is answered with a number that only level 3 can encode. It takes no snapshot.
#[derive(Clone, Default)]
struct Machine(Level);

impl StateMachine for Machine {
    type Command = (Level, Since<3, u8>);
    type Outcome = u8;

    fn apply(&mut self, _: LogIndex, (level, number): Self::Command) -> u8 {
        self.0 = level;
        *number
    }

    fn level(&self) -> Level {
        self.0
    }

    fn level_after(first: &Self::Command) -> Level {
        first.0
    }

    fn parts<'a>(
        &'a self,
        _: Option<&'a Self>,
    ) -> impl Iterator<Item = (PartId, Option<Vec<u8>>)> + Send + 'a {
        std::iter::empty()
    }

    fn restore_part(&mut self, _: PartId, _: &[u8]) -> Result<(), BadPart> {
        unreachable!("it has no parts")
    }

    fn restored(&mut self) {}
}

#[test]
fn a_command_that_needs_a_newer_level_is_refused_until_the_machine_has_reached_it() {
    let proposing = async {
        let (addr, identity, mut router) = (Addr::from("a:1"), Identity::node(), Router::default());
        let options = StartOptions {
            addr: addr.clone(),
            dir: "/data".into(),
            peers: Vec::new(),
            identity: identity.clone(),
            config: Config::default(),
        };
        let consensus = Consensus::<Machine>::start(options, &mut router).await.unwrap();
        runtime::spawn(rpc::serve(runtime::net::listen(&addr).await.unwrap(), identity.clone(), router));
        tallyfs_consensus::init::<Machine>(&[addr], (Level(2), Since(0)), None).await.unwrap();
        let leadership = consensus.lead().await;

        let refusal = leadership.propose((Level(3), Since(7))).await.unwrap_err();
        assert!(refusal.to_string().contains("tallyfs upgrade finalize"), "{refusal}");
        assert_eq!(identity.level(), Level(2));
        leadership.propose((Level(3), Since(0))).await.unwrap();
        assert_eq!(identity.level(), Level(3));
        assert_eq!(leadership.propose((Level(3), Since(7))).await, Ok(7));
    };
    sim_runtime::run(0, |world| async move { world.machine("a").run(proposing).await });
}
