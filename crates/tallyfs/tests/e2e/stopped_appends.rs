//! `append` at Ctrl-C or SIGTERM: every byte of its input is stored, or still there for the next run.

use std::io::{PipeWriter, Read, Write, pipe};

use local::process::Signal;

use crate::harness::{Cluster, eventually};

#[test]
fn a_stopped_append_stores_what_it_has_read_and_leaves_whole_lines() {
    let cluster = Cluster::small();
    for (path, signal) in [("/terminated", Signal::TERM), ("/interrupted", Signal::INT)] {
        let (mut output, mut input) = pipe().unwrap();
        let arguments = format!("append {path} --linger 1h");
        let append = cluster.tallyfs(&arguments).read_from(output.try_clone().unwrap()).start();
        let text = String::from_iter((0..100_000).map(|nth| format!("line {nth}\n")));
        let (first, rest) = text.split_at(200_003);
        write_and_await_reading(&mut input, first);
        append.send(signal);
        let rest = rest.to_owned();
        std::thread::spawn(move || input.write_all(rest.as_bytes()));
        let ended = append.finish();

        let stored = cluster.tallyfs(&format!("cat {path}")).run().ok();
        let mut left = String::new();
        output.read_to_string(&mut left).unwrap();
        assert!(stored.len() >= first.len(), "lines that had been read are lost");
        assert!(stored.clone() + &left == text, "a line is lost or torn");
        assert_eq!(ended.code, None, "it ends by the signal: {}", ended.stderr);
        assert!(ended.stderr.contains(&format!("the first {} bytes", stored.len())), "{}", ended.stderr);
    }
}

#[test]
fn a_record_that_a_stop_leaves_unfinished_is_reported_and_not_stored() {
    let cluster = Cluster::small();
    for (format, has_ended, stored, unfinished) in
        [("lines", false, "whole\n", 4), ("lines", true, "whole\n", 4), ("raw", true, "", 10)]
    {
        let (path, (output, mut input)) = (format!("/{format}-{has_ended}"), pipe().unwrap());
        let append = cluster.tallyfs(&format!("append {path} --format {format}")).read_from(output).start();
        write_and_await_reading(&mut input, "whole\nhalf");
        append.send(Signal::INT);
        let _still_open = (!has_ended).then_some(input);
        append.finish().fails(1, &format!("the next {unfinished} bytes were read and aren't stored"));
        assert_eq!(cluster.tallyfs(&format!("cat {path}")).run().ok(), stored);
    }
}

#[test]
fn a_stop_within_a_line_that_is_too_long_is_reported_too() {
    let cluster = Cluster::small();
    let (output, mut input) = pipe().unwrap();
    let append = cluster.tallyfs("append /long").read_from(output).start();
    let length = 2 << 20;
    write_and_await_reading(&mut input, &format!("whole\n{}", "x".repeat(length)));
    append.send(Signal::INT);
    let ended = append.finish().fails(1, &format!("the next {length} bytes were read and aren't stored"));
    assert!(ended.stderr.contains("the first 6 bytes"), "{}", ended.stderr);
}

/// The command wakes to find both the signal and the end of its input, as it may when Ctrl-C kills a whole pipeline.
#[test]
fn a_line_that_the_same_stop_has_cut_short_is_never_stored() {
    let cluster = Cluster::small();
    for _ in 0..30 {
        let (output, mut input) = pipe().unwrap();
        let append = cluster.tallyfs("append /log").read_from(output).start();
        write_and_await_reading(&mut input, "whole\nhalf");
        append.send(Signal::STOP);
        let is_stopped = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("status")).is_ok_and(|it| it.contains("(stopped)"))
        };
        let threads = || std::fs::read_dir(format!("/proc/{}/task", append.id())).unwrap().flatten();
        eventually("it is stopped", || threads().all(is_stopped).then_some(()));
        drop(input);
        append.send(Signal::INT);
        append.signal(Signal::CONT).fails(1, "the next 4 bytes were read and aren't stored");
    }
    assert_eq!(cluster.tallyfs("cat /log").run().ok(), "whole\n".repeat(30));
}

#[test]
fn a_stop_after_an_overlong_line_says_how_far_it_got() {
    let (cluster, (output, mut input)) = (Cluster::small(), pipe().unwrap());
    let append = cluster.tallyfs("append /log").read_from(output).start();
    let text = format!("{}\nshort\n", "x".repeat(300_000));
    write_and_await_reading(&mut input, &text);
    let progress =
        format!("records stored: 1, from the first {} bytes of the input; lines left out", text.len());
    assert!(!append.signal(Signal::TERM).fails(1, &progress).stderr.contains("the rest were appended"));
}

fn write_and_await_reading(input: &mut PipeWriter, text: &str) {
    input.write_all(text.as_bytes()).unwrap();
    eventually("the input is read", || (rustix::io::ioctl_fionread(&*input) == Ok(0)).then_some(()));
}
