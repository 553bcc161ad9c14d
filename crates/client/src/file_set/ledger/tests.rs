use super::*;

const FILE: FileId = FileId(5);

fn sighting(listed: &[u64], departures: &[(u64, u64)], remembered: Range<u64>) -> Sighting {
    let departure = |&(move_number, id)| (Departure { move_number, file: FileId(id) }, FilePath::root());
    Sighting {
        listed: listed.iter().copied().map(FileId).collect(),
        departures: departures.iter().map(departure).collect(),
        remembered: Some(remembered),
    }
}

/// [`FILE`] was read up to number 3, and has left. So have `later` others since.
fn after_departure(later: u64) -> Ledger<()> {
    let account = Account { place: Some(()), done: RecordNumber(3), ..Account::default() };
    let mut ledger = Ledger::new(Some(10), OrdMap::unit(FILE, account));
    let departures = Vec::from_iter((0..=later).map(|nth| (10 + nth, FILE.0 + nth)));
    ledger.look(&sighting(&[], &departures, 0..1000), Err).unwrap();
    ledger
}

fn settle(ledger: &mut Ledger<()>, ending: Ending) -> Result<Verdict, Doubt> {
    ledger.settle(ledger.question(FILE), ending, Err)
}

#[test]
fn an_account_closes_only_on_proof_that_its_file_is_finished() {
    let out_of_reach = |end, is_final| Ending::OutOfReach { end: RecordNumber(end), is_final };
    let (kept, stop) = (KEPT as u64, Err(Doubt::Unfinished(FILE)));
    for (later, ending, expected) in [
        (0, Ending::Leased, Ok(Verdict::Read)),
        (kept, Ending::Leased, Ok(Verdict::Read)),
        (kept, Ending::Idle(RecordNumber(4)), Ok(Verdict::Read)),
        (kept - 1, Ending::Idle(RecordNumber(3)), Ok(Verdict::Rest)),
        (kept, Ending::Idle(RecordNumber(3)), Ok(Verdict::Closed)),
        (0, out_of_reach(3, true), Ok(Verdict::Closed)),
        (kept, out_of_reach(3, false), Ok(Verdict::Rest)),
        (0, out_of_reach(4, false), stop),
        (0, out_of_reach(4, true), stop),
        (0, Ending::Unknown, stop),
    ] {
        let mut ledger = after_departure(later);
        assert_eq!(settle(&mut ledger, ending), expected, "{ending:?} after {later}");
        assert_eq!(ledger.accounts[&FILE].is_closed, expected == Ok(Verdict::Closed));
    }
}

#[test]
fn an_answer_counts_only_for_the_moves_that_were_known_when_it_was_asked_for() {
    let (mut ledger, finished) = (after_departure(KEPT as u64 - 1), Ending::Idle(RecordNumber(3)));
    let question = ledger.question(FILE);
    ledger.look(&sighting(&[], &[(1000, 999)], 0..1001), Err).unwrap();
    assert_eq!(ledger.settle(question, finished, Err), Ok(Verdict::Rest));

    let question = ledger.question(FILE);
    ledger.look(&sighting(&[], &[(1001, FILE.0)], 0..1002), Err).unwrap();
    assert_eq!(ledger.settle(question, finished, Err), Ok(Verdict::AskAgain));
}

#[test]
fn a_file_that_comes_back_goes_on_from_its_place_or_stops_the_read() {
    for (later, expected) in [(KEPT - 1, Ok(())), (KEPT, Err(Doubt::DroppedPlace(FILE)))] {
        let mut ledger = after_departure(later as u64);
        settle(&mut ledger, Ending::OutOfReach { end: RecordNumber(3), is_final: true }).unwrap();
        ledger.prune();
        let before = ledger.clone();
        assert_eq!(ledger.look(&sighting(&[FILE.0], &[], 0..1001), Err), expected);
        match expected {
            Ok(()) => assert_eq!(
                ledger.accounts[&FILE],
                Account { place: Some(()), done: RecordNumber(3), ..Account::default() }
            ),
            Err(_) => assert_eq!(ledger, before),
        }
    }
}

#[test]
fn a_look_takes_in_the_files_that_passed_through_unless_their_moves_are_forgotten() {
    for (remembered, expected) in
        [(10..12, Ok(())), (11..12, Err(Doubt::ForgottenMoves)), (0..9, Err(Doubt::ForgottenMoves))]
    {
        let mut ledger = Ledger::<()>::new(Some(10), OrdMap::new());
        assert_eq!(ledger.look(&sighting(&[1, 2], &[(10, 2), (11, 3)], remembered), Err), expected);
        let left = Vec::from_iter(ledger.accounts.values().map(|it| it.left));
        match expected {
            Ok(()) => assert_eq!((left, ledger.mark), (vec![None, Some(10), Some(11)], Some(12))),
            Err(_) => assert_eq!((left, ledger.mark), (vec![], Some(10))),
        }
    }
}
