//! Each command does what it says.

use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use base64::prelude::{BASE64_STANDARD, Engine};
use local::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, tallyfs};
use crate::replicas;

const LARGEST: usize = 256 << 10;

fn numbered(range: std::ops::Range<usize>) -> String {
    range.map(|number| format!("record {number}\n")).collect()
}

fn column(rows: &[Value], key: &str) -> Vec<Value> {
    rows.iter().map(|row| row[key].clone()).collect()
}

#[test]
fn lines_come_back_at_the_offsets_that_were_acknowledged() {
    let cluster = Cluster::small();
    let acks = cluster.tallyfs("append /a/b/log --acks").feed(numbered(0..30_000)).json_lines();
    assert!(acks.iter().map(|ack| ack["index"].as_u64().unwrap()).eq(0..30_000));
    assert_eq!(cluster.tallyfs("cat /a/b/log").run().ok(), numbered(0..30_000));

    let records = cluster.tallyfs("cat /a/b/log --format json").run().json_lines();
    assert_eq!(column(&records, "offset"), column(&acks, "offset"));
    assert_eq!(column(&records, "seq"), column(&acks, "index"));
    assert_eq!(records[1]["data"], BASE64_STANDARD.encode("record 1"));
    assert!(
        records.iter().all(|record| record["writer"].is_string() && record["writer"] == records[0]["writer"])
    );

    let range = format!("cat /a/b/log --from {} --to {}", acks[10]["offset"], acks[29_000]["offset"]);
    assert_eq!(cluster.tallyfs(&range).run().ok(), numbered(10..29_000));
    assert_eq!(
        cluster.tallyfs("cat /a/b/log --from 1 --to 1KiB").run().ok().lines().next(),
        Some("record 1")
    );
    assert_eq!(cluster.tallyfs("cat /a/b/log --from 1TiB").run().ok(), "");
}

#[test]
fn any_bytes_survive_the_raw_and_json_formats() {
    let cluster = Cluster::small();
    let bytes: Vec<u8> = (0..LARGEST).map(|position| position as u8).collect();
    cluster.tallyfs("append /one --format raw").feed(bytes.clone()).ok();
    cluster.tallyfs("append /one").feed("x").ok();
    let dump = cluster.tallyfs("cat /one --json").run().ok();
    assert_eq!(dump.lines().count(), 2);
    cluster.tallyfs("append /copy --format json").feed(dump).ok();
    assert!(cluster.tallyfs("cat /copy --format raw").run().stdout == [&bytes[..], b"x"].concat());
}

#[test]
fn a_record_that_does_not_fit_leaves_a_pad_and_starts_the_next_chunk() {
    let cluster = Cluster::small();
    let acks =
        cluster.tallyfs("append /big --acks").feed(("x".repeat(LARGEST) + "\n").repeat(4)).json_lines();
    assert_eq!(acks[3]["offset"], 1 << 20);
    let frames = cluster.tallyfs("cat /big --frames").run().json_lines();
    assert_eq!(column(&frames, "kind"), ["record", "record", "record", "pad", "record"]);

    let chunks = cluster.tallyfs("locate /big --json").run().json()["chunks"].as_array().unwrap().clone();
    assert_eq!(column(&chunks, "index"), [0, 1]);
    assert_eq!(column(&chunks, "open"), [false, true]);
    assert_eq!(column(&chunks, "length"), [3 * (LARGEST + 48) + 48, LARGEST + 48]);
    let replicas = chunks[1]["replicas"].as_array().unwrap();
    assert!(
        replicas.len() == 3 && replicas.contains(&chunks[1]["primary"]) && chunks[0]["primary"].is_null()
    );
    assert!(cluster.tallyfs("locate /big").run().ok().contains("(primary)"));
}

#[test]
fn acknowledgements_and_followers_do_not_wait_for_the_end_of_input() {
    let cluster = Cluster::small();
    let mut appender = cluster.tallyfs("append /live --acks").start();
    appender.write("first\n");
    assert_eq!(appender.read_line(), r#"{"index":0,"offset":0}"#);
    let mut follower = cluster.tallyfs("tail -f /live").start();
    assert_eq!(follower.read_line(), "first");
    appender.write("second\n");
    assert_eq!(follower.read_line(), "second");
    appender.finish().ok();
}

#[test]
fn tail_gives_the_last_records_and_resumes_from_a_cursor() {
    let cluster = Cluster::small();
    cluster.tallyfs("append /log").feed(numbered(0..50)).ok();
    assert_eq!(cluster.tallyfs("tail /log").run().ok(), numbered(40..50));
    assert_eq!(cluster.tallyfs("tail -n 99 /log").run().ok(), numbered(0..50));
    assert_eq!(cluster.tallyfs("tail -n 0 /log").run().ok(), "");

    let tail = format!("tail -n 2 --cursor {}/cursor /log", cluster.dir.path().display());
    assert_eq!(cluster.tallyfs(&tail).run().ok(), numbered(48..50));
    assert_eq!(cluster.tallyfs(&tail).run().ok(), "");
    cluster.tallyfs("append /log").feed(numbered(50..55)).ok();
    assert_eq!(cluster.tallyfs(&tail).run().ok(), numbered(50..55));

    let mut follower = cluster.tallyfs(&format!("{tail} -f")).start();
    cluster.tallyfs("append /log").feed(numbered(55..56)).ok();
    assert_eq!(follower.read_line(), "record 55");
    follower.signal(Signal::TERM).ok();
    cluster.tallyfs("append /log").feed(numbered(56..60)).ok();
    assert_eq!(cluster.tallyfs(&tail).run().ok(), numbered(56..60));

    let bounded = format!(
        "tail -f --from-number 59 --to-number 99 --cursor {}/range /log",
        cluster.dir.path().display()
    );
    let mut follower = cluster.tallyfs(&bounded).start();
    follower.read_line();
    follower.signal(Signal::TERM).fails(1, "interrupted before the end");
}

#[test]
fn a_tail_whose_output_is_read_slowly_still_resumes_exactly() {
    let cluster = Cluster::small();
    let records: Vec<_> = (0..900).map(|nth| format!("{nth:01000}")).collect();
    cluster.tallyfs("append /log").feed(records.join("\n")).ok();

    let tail = format!("tail --from 0 --cursor {}/cursor /log", cluster.dir.path().display());
    let mut follower = cluster.tallyfs(&format!("{tail} -f")).start();
    let mut lines = vec![follower.read_line()];
    follower.send(Signal::TERM);
    while let Some(line) = Some(follower.read_line()).filter(|line| !line.is_empty()) {
        lines.push(line);
        std::thread::sleep(std::time::Duration::from_millis(12));
    }
    follower.finish().ok();
    assert!(lines.len() < records.len(), "it was never held up");
    lines.extend(cluster.tallyfs(&tail).run().ok().lines().map(str::to_owned));
    assert!(lines == records, "it gave {} lines for {} records", lines.len(), records.len());
}

/// Appends a line of [`LARGEST`] bytes, and gives the command that prints it with a cursor.
fn tail_of_the_largest_record(cluster: &Cluster) -> String {
    cluster.tallyfs("append /log").feed("x".repeat(LARGEST - 1)).ok();
    format!("tail --from 0 --cursor {}/cursor /log", cluster.dir.path().display())
}

#[test]
fn a_stopped_tail_waits_for_a_consumer_that_is_still_reading() {
    let cluster = Cluster::small();
    let tail = tail_of_the_largest_record(&cluster);
    let mut follower = cluster.tallyfs(&format!("{tail} -f")).start();
    follower.read_unbuffered(1024);
    follower.send(Signal::TERM);
    // This takes at least 12 s on any machine, and the output is never stuck.
    for _ in 1..LARGEST / 1024 {
        if !follower.is_alive() {
            break;
        }
        follower.read_unbuffered(1024);
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    follower.finish().ok();
    assert_eq!(cluster.tallyfs(&tail).run().ok(), "");
}

#[test]
fn a_later_signal_ends_a_tail_that_is_waiting_for_a_slow_consumer() {
    let cluster = Cluster::small();
    let record = "x".repeat(LARGEST - 1) + "\n";
    cluster.tallyfs("append /log").feed(record.clone()).ok();
    let tail = format!("tail --from 0 --cursor {}/cursor /log", cluster.dir.path().display());
    let mut follower = cluster.tallyfs(&format!("{tail} -f")).start();
    follower.read_unbuffered(1);
    // At this pace the record would take hours.
    for round in 0.. {
        if !follower.is_alive() {
            break;
        }
        assert!(round < 400, "it is still waiting");
        follower.send(Signal::INT);
        follower.read_unbuffered(1);
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    follower.finish().fails(1, "the last records will be repeated");
    assert!(cluster.tallyfs(&tail).run().ok() == record);
}

#[test]
fn a_stopped_tail_waits_for_a_consumer_that_pauses() {
    let cluster = Cluster::small();
    // The first fits in a pipe, and the second leaves `tail` blocked in a write.
    for (length, shares_stderr) in [(100, false), (LARGEST - 1, false), (LARGEST - 2, true)] {
        cluster.tallyfs(&format!("append /{length}")).feed("x".repeat(length)).ok();
        let tail = format!("tail /{length} --from 0 --cursor {}/{length}", cluster.dir.path().display());
        let (mut consumer, output) = std::io::pipe().unwrap();
        let command = cluster.tallyfs(&format!("{tail} -f"));
        let command = if shares_stderr { command.write_all_to(output) } else { command.write_to(output) };
        let follower = command.start();
        consumer.read_exact(&mut [0]).unwrap();
        follower.send(Signal::TERM);
        std::thread::sleep(std::time::Duration::from_secs(5));
        let rest = std::io::read_to_string(consumer).unwrap();
        follower.finish().ok();
        assert!(rest == "x".repeat(length - 1) + "\n", "the record of {length} bytes was changed");
        assert_eq!(cluster.tallyfs(&tail).run().ok(), "");
    }
}

#[test]
fn a_later_signal_ends_a_tail_whose_consumer_is_stuck() {
    let cluster = Cluster::small();
    // The first fits in a pipe, and the second leaves `tail` blocked in a write.
    for length in [100, LARGEST - 1] {
        let record = "x".repeat(length) + "\n";
        cluster.tallyfs(&format!("append /{length}")).feed(record.clone()).ok();
        let tail = format!("tail /{length} --from 0 --cursor {}/{length}", cluster.dir.path().display());
        let mut follower = cluster.tallyfs(&format!("{tail} -f")).start();
        follower.read_unbuffered(1);
        let stopped_at = std::time::Instant::now();
        while follower.is_alive() {
            assert!(stopped_at.elapsed().as_secs() < 10, "it is still waiting");
            follower.send(Signal::TERM);
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        follower.finish().fails(1, "the last records will be repeated");
        assert!(cluster.tallyfs(&tail).run().ok() == record);
    }
}

#[test]
fn a_stopped_tail_says_that_it_is_waiting_for_its_consumer() {
    let cluster = Cluster::small();
    let mut follower = cluster.tallyfs(&tail_of_the_largest_record(&cluster)).start();
    follower.read_unbuffered(1);
    follower.send(Signal::TERM);
    follower.await_stderr("signal again to exit now");
    follower.send(Signal::TERM);
    eventually("it has ended", || (!follower.is_alive()).then_some(()));
    assert_eq!(follower.finish().code, Some(1));
}

/// The kernel shows nothing of this consumer's first 4 s, so it looks just like one that is stuck.
#[test]
fn a_stopped_tail_waits_for_a_slow_consumer_on_a_socket() {
    let cluster = Cluster::small();
    let tail = tail_of_the_largest_record(&cluster);
    let (mut consumer, output) = UnixStream::pair().unwrap();
    rustix::net::sockopt::set_socket_send_buffer_size(&output, 16 << 10).unwrap();
    let follower = cluster.tallyfs(&format!("{tail} -f")).write_all_to(output).start();
    consumer.read_exact(&mut [0]).unwrap();
    follower.send(Signal::TERM);
    for _ in 0..800 {
        consumer.read_exact(&mut [0]).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    assert_eq!(801 + std::io::read_to_string(consumer).unwrap().len(), LARGEST);
    follower.finish().ok();
    assert_eq!(cluster.tallyfs(&tail).run().ok(), "");
}

#[test]
fn a_stopped_tail_ends_though_its_errors_go_to_the_same_stuck_consumer() {
    let cluster = Cluster::small();
    let tail = tail_of_the_largest_record(&cluster);
    let (pipe, socket) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
    rustix::net::sockopt::set_socket_send_buffer_size(&socket.1, 16 << 10).unwrap();
    let pipe: (OwnedFd, OwnedFd) = (pipe.0.into(), pipe.1.into());
    for (consumer, output) in [pipe, (socket.0.into(), socket.1.into())] {
        let follower = cluster.tallyfs(&format!("{tail} -f")).write_all_to(output).start();
        rustix::io::read(&consumer, &mut [0]).unwrap();
        follower.send(Signal::TERM);
        eventually("it has ended", || {
            follower.send(Signal::TERM);
            (!follower.is_alive()).then_some(())
        });
        assert_eq!(follower.finish().code, Some(1));
    }
    assert_eq!(cluster.tallyfs(&tail).run().ok().len(), LARGEST);
}

#[test]
fn a_cursor_does_not_pass_what_a_dead_consumer_left_in_the_pipe() {
    let cluster = Cluster::small();
    // The first fits in a pipe, and the second leaves `tail` blocked in a write.
    for (count, follow) in [(2000, "-f"), (2001, ""), (50_000, "-f")] {
        cluster.tallyfs(&format!("append /{count}")).feed(numbered(0..count)).ok();
        let cursor = cluster.dir.path().join(count.to_string());
        let tail = format!("tail /{count} --from 0 --cursor {}", cursor.display());
        let mut follower = cluster.tallyfs(&format!("{tail} {follow}")).start();
        // It dies halfway through the eleventh record.
        follower.read_unbuffered(numbered(0..10).len() + 3);
        follower.close_stdout();
        follower.finish().ok();
        assert!(cluster.tallyfs(&tail).run().ok() == numbered(10..count), "of {count} records");
    }
}

#[test]
fn a_closed_pipe_ends_a_reader_quietly_but_does_not_stop_an_appender() {
    let cluster = Cluster::small();
    let mut appender = cluster.tallyfs("append /log --acks").start();
    appender.close_stdout();
    appender.write(&numbered(0..50_000));
    appender.finish().ok();
    assert_eq!(cluster.tallyfs("tail -n 1 /log").run().ok(), "record 49999\n");

    let mut reader = cluster.tallyfs("cat /log").start();
    assert_eq!(reader.read_line(), "record 0");
    reader.close_stdout();
    let ended = reader.finish();
    assert_eq!((ended.code, ended.stderr.as_str()), (Some(0), ""));
}

#[test]
fn files_and_directories_can_be_made_listed_moved_and_removed() {
    let cluster = Cluster::small();
    let run = |arguments| cluster.tallyfs(arguments).run();
    run("mkdir /queues/old /empty").ok();
    cluster.tallyfs("append /queues/clicks").feed("one\ntwo\n").ok();
    assert_eq!(run("ls").ok(), "empty/\nqueues/\n");
    let listed = run("ls /queues --json").json().as_array().unwrap().clone();
    assert_eq!(column(&listed, "path"), ["/queues/clicks", "/queues/old"]);
    assert_eq!(column(&listed, "type"), ["file", "directory"]);
    let counted = || Some(run("stat /queues/clicks --json").json()).filter(|stat| stat["records"] == 2);
    assert_eq!(eventually("the records are counted", counted)["bytes"], 6);
    assert!(run("stat /queues/clicks").ok().contains("6 B") && run("ls -l /queues").ok().contains("6 B"));

    run("mv /queues/clicks /queues/old").ok();
    run("mv /queues /archive").ok();
    assert_eq!(run("ls -R").ok(), "/archive/\n/archive/old/\n/archive/old/clicks\n/empty/\n");
    assert_eq!(run("cat /archive/old/clicks").ok(), "one\ntwo\n");

    cluster.tallyfs("append /new").feed("three\n").ok();
    run("mv --no-clobber /new /archive/old/clicks").fails(1, "already exists");
    run("mv /new /archive/old/clicks").ok();
    assert_eq!(run("cat /archive/old/clicks").ok(), "three\n");

    run("rm /archive").fails(1, "not empty");
    run("rm -r /archive /empty").ok();
    run("rm -f /archive").ok();
    assert_eq!(run("ls --json").json(), json!([]));
}

#[test]
fn an_appender_follows_its_file_through_a_move_and_stops_at_its_removal() {
    let cluster = Cluster::small();
    let mut appender = cluster.tallyfs("append /before --acks").start();
    appender.write("one\n");
    appender.read_line();
    cluster.tallyfs("mv /before /after").run().ok();
    appender.write("two\n");
    appender.read_line();
    assert_eq!(cluster.tallyfs("cat /after").run().ok(), "one\ntwo\n");
    cluster.tallyfs("rm /after").run().ok();
    appender.write("three\n");
    assert!(appender.finish().fails(1, "removed").stdout.is_empty());
}

#[test]
fn status_tells_a_healthy_cluster_from_one_that_cannot_take_appends() {
    let mut cluster = Cluster::small();
    let status = cluster.tallyfs("status --json").run().json();
    assert_eq!((&status["healthy"], &status["leader"]), (&json!(true), &json!(cluster.addrs())));
    let counts =
        ["servers", "chunks", "under_replicated", "unavailable"].map(|key| status[key].as_u64().unwrap());
    assert_eq!(counts, [3, 0, 0, 0]);
    assert!(cluster.tallyfs("status").run().ok().contains("3 of 3 up"));

    cluster.kill(3);
    let unhealthy = eventually("it is missed", || {
        Some(cluster.tallyfs("status --json").run()).filter(|run| run.code == Some(3))
    });
    assert_eq!(serde_json::from_slice::<Value>(&unhealthy.stdout).unwrap()["healthy"], false);
    cluster.tallyfs("append /log --timeout 3s").feed("refused\n").fails(3, "servers");
}

#[test]
fn a_cluster_whose_coordinators_answer_is_unhealthy_and_not_unreachable() {
    let mut cluster = Cluster::small();
    cluster.tallyfs("append /log").feed("one\n").ok();
    cluster.kill_together(&[1, 2, 3]);
    cluster.tallyfs("append /log --timeout 1s").feed("two\n").fails(3, "not appended");
}

#[test]
fn an_append_that_gets_no_answer_has_an_unknown_outcome() {
    let cluster = Cluster::small();
    let mut appender = cluster.tallyfs("append /log --acks --timeout 3s").start();
    appender.write("one\n");
    appender.read_line();
    (0..4).for_each(|node| cluster.pause(node));
    let stopped = |node| {
        std::fs::read_to_string(format!("/proc/{}/stat", cluster.pid(node).unwrap()))
            .unwrap()
            .contains(") T ")
    };
    eventually("all have stopped", || (0..4).all(stopped).then_some(()));
    appender.write("two\n");
    assert!(appender.finish().fails(5, "may or may not").stdout.is_empty());
}

#[test]
fn inspect_dumps_a_stopped_server_and_finds_a_rotten_byte() {
    let mut cluster = Cluster::small();
    cluster.tallyfs("append /log").feed("one\ntwo\n").ok();
    let dir = cluster.plan().nodes[1].dir.display().to_string();
    cluster.stop();

    let replica = tallyfs(&format!("inspect {dir} --json")).run().json()["chunks"][0].clone();
    assert_eq!((&replica["records"], &replica["fault"]), (&json!(2), &Value::Null));
    let path = replica["path"].as_str().unwrap();
    assert!(tallyfs(&format!("inspect {path}")).run().ok().contains("two"));
    let frames = tallyfs(&format!("inspect {dir} --frames --json")).run().json_lines();
    assert_eq!(frames[0]["data"], BASE64_STANDARD.encode("one"));

    replicas::flip(&replicas::on(dir.as_ref())[0], 49);
    tallyfs(&format!("inspect {dir}")).run().fails(1, "damaged");
}

#[test]
fn bench_ends_on_the_fields_of_the_peer_harness_and_leaves_no_files() {
    let cluster = Cluster::small();
    let load = "--writers 20 --files 4 --sizes loguniform:100:9000 --warmup 0.2 --seconds 1s --slo-ms 60000";
    let figures = cluster.tallyfs(&format!("bench --json {load} --rate 0.5,1")).run().json();
    let numbers = "offered_mb_s measured_s acked_mb_s records_s p50_ms p99_ms p999_ms max_ms hot_gap_ms unanswered \
        unsent best_rate_within_slo errors read_mb_s acked_records missing duplicates corrupt";
    numbers.split(' ').for_each(|key| assert!(figures[key].is_number(), "{key} in {figures}"));
    assert_eq!((&figures["verified"], &figures["cut_short"]), (&json!(true), &json!(false)));
    assert_eq!(
        (figures["steps"].as_array().unwrap().len(), &figures["options"]["rate"]),
        (2, &json!("0.5,1"))
    );

    let table = cluster.tallyfs(&format!("bench {load} --seconds 1h --max-disk-gb 0.01")).run().ok();
    assert!(table.contains("cut short") && table.contains("records verified"), "{table}");
    assert_eq!(cluster.tallyfs("ls /bench").run().ok(), "");
}

#[test]
fn a_time_in_a_line_of_json_is_kept_as_the_producers() {
    let cluster = Cluster::small();
    let append = |fields: &str| {
        cluster.tallyfs("append /old --format json").feed(format!(r#"{{{fields},"data":"aGk="}}"#))
    };
    append(r#""time":"2015-05-17T10:05:32.5+02:00""#).ok();
    append(r#""time":"2015-05-17T08:05:32Z","timestamp_ms":7"#).ok();
    append(r#""time":"17/May/2015""#).fails(1, r#""time" must be"#);
    append(r#""timestamp_ms":1.5"#).fails(1, r#""timestamp_ms" must be"#);
    let records = cluster.tallyfs("cat /old --json").run().json_lines();
    assert_eq!(
        Vec::from_iter(records.iter().map(|it| it["timestamp_ms"].clone())),
        [1_431_849_932_500_i64, 7]
    );
}

#[test]
fn status_counts_the_bytes_of_open_chunks() {
    let cluster = Cluster::small();
    let mut append = cluster.tallyfs("append /log --acks").start();
    let status = eventually("the bytes are counted", || {
        append.write("a record, so that the lease isn't idle\n");
        append.read_line();
        Some(cluster.tallyfs("status --json").run().json()).filter(|status| status["chunk_bytes"] != 0)
    });
    assert_eq!(status["chunks"], 0);
}
