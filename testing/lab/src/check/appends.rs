//! What the acknowledgements show by themselves.

use super::{AppendTable, Breach, Violations};

pub fn check(appends: &AppendTable, skew_s: f64, violations: &mut Violations) {
    for file in appends.files() {
        for [ack, next] in appends.acks_of(file).array_windows() {
            if ack.end > next.offset {
                violations.add(Breach::Overlap, format_args!("in file {file}, {ack} runs into {next}"));
            }
            // One primary only ever moves forwards, and its successor starts beyond it.
            if next.earliest_onwards + skew_s < ack.sent {
                let (sent, beyond) = (ack.sent, next.earliest_onwards);
                let what = format_args!(
                    "in file {file}, {ack}, was sent at {sent:.3} s, but a later offset had been acknowledged \
                     at {beyond:.3} s"
                );
                violations.add(Breach::TwoPrimaries, what);
            }
        }
    }
    for record in
        appends.records.iter().filter(|record| record.survived && appends.acked_at(record).is_none())
    {
        let fate = match appends.last_attempt(record) {
            Some(attempt) => format!("last sent to file {} at {:.3} s", attempt.file, attempt.sent),
            None => "and its file never opened".to_owned(),
        };
        violations.add(
            Breach::Unacknowledged,
            format_args!("{}, due at {:.3} s, {fate}", record.label, record.due),
        );
    }
}
