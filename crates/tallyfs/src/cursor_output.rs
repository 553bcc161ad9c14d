//! Printing records while saving a cursor, for `cat --cursor` and `tail --cursor`.

use std::time::Duration;

use anyhow::Result;
use client::FilesReader;
use futures::FutureExt;

use crate::cursor_file::CursorFile;
use crate::output::{Unwritable, say};
use crate::records::{Format, Printer};
use crate::signals;

/// The failure of a read that has an end, and that a signal has cut short.
pub const INTERRUPTED: &str = "interrupted before the end; run it again to go on from the saved cursor";

const SAVE_INTERVAL: Duration = Duration::from_millis(100);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long the reason for giving up may take to write.
const LAST_WORDS_TIMEOUT: Duration = Duration::from_secs(2);
/// The size of the output buffer. The cursor can't be saved until what is buffered has been written, so a slow consumer needs that to be little.
const UNSAVED_BYTES: usize = 4 << 10;

/// Prints until the reader ends, the consumer leaves or a signal comes. Says whether a signal cut it short.
pub async fn print_and_save(reader: &mut FilesReader, format: Format, mut file: CursorFile) -> Result<bool> {
    let stop = signals::stop_requested()?.shared();
    let mut printer = Printer::with_buffer(UNSAVED_BYTES, format, false);
    tokio::spawn(stop.clone().then(|()| exit_if_stopped_again()));
    file.checkpoint(0, reader.cursor());
    let mut more = Ok(true);
    loop {
        // This is asked first, so that the last save counts all that the consumer read.
        let has_lost_consumer = file.stdout.has_lost_consumer();
        let flushed = printer.flush();
        file.save(&printer)?;
        flushed?;
        let should_print = matches!(more, Ok(true)) && stop.peek().is_none();
        if has_lost_consumer || !(should_print || file.has_unsaved_checkpoints()) {
            let was_interrupted = more? && stop.peek().is_some();
            if has_lost_consumer {
                file.stdout.check_consumer_chose_to_leave().map_err(Unwritable)?;
            }
            reader.check_nothing_skipped()?;
            return Ok(was_interrupted);
        }
        if should_print {
            more = print_for_a_while(reader, &mut printer, &mut file).await;
        } else {
            runtime::sleep(DRAIN_POLL_INTERVAL).await;
        }
    }
}

/// A stop waits for its consumer, since one that pauses looks like one that is stuck. So a later signal ends the process.
async fn exit_if_stopped_again() -> Result<()> {
    runtime::sleep(signals::SAME_STOP_WINDOW).await;
    let stopped_again = signals::stop_requested()?;
    // On the same stream the notice could land inside a record. It has its own thread because stderr may be stuck.
    if is_stderr_apart_from_stdout() {
        _ = std::thread::Builder::new().spawn(|| {
            say!("tallyfs: waiting for the output to be read; signal again to exit now, and repeat records on resuming");
        });
    }
    stopped_again.await;
    give_up()
}

fn is_stderr_apart_from_stdout() -> bool {
    match (rustix::fs::fstat(std::io::stdout()), rustix::fs::fstat(std::io::stderr())) {
        (Ok(stdout), Ok(stderr)) => (stdout.st_dev, stdout.st_ino) != (stderr.st_dev, stderr.st_ino),
        _ => false,
    }
}

/// Exits even if the reason can't be written, as when stderr goes to the same consumer as stdout.
fn give_up() -> ! {
    _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(LAST_WORDS_TIMEOUT);
        std::process::exit(1)
    });
    say!("tallyfs: stopped again, so the last records will be repeated on resuming");
    std::process::exit(1)
}

/// Says whether there may be more.
async fn print_for_a_while(
    reader: &mut FilesReader,
    printer: &mut Printer,
    file: &mut CursorFile,
) -> Result<bool> {
    let deadline = runtime::now() + SAVE_INTERVAL;
    while runtime::now() < deadline {
        let more = runtime::timeout_at(deadline, printer.print_next(reader)).await.unwrap_or(Ok(true))?;
        file.checkpoint(printer.printed_bytes(), reader.cursor());
        if !more {
            return Ok(false);
        }
    }
    Ok(true)
}
