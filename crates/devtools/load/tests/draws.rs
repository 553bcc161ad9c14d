//! The load is what it claims to be.

use protocol::pack::{Compression, NewRecord, PackBuilder};
use tallyfs_load::{Arrival, Arrivals, Content, Label, Payloads, Rate, Sizes, Zipf, rng};

#[test]
fn a_payload_with_any_byte_changed_or_cut_off_fails_its_check() {
    let (payloads, label) = (Payloads::new(1), Label { producer: 7, sequence: 9 });
    let payload = payloads.make(label, 300);
    assert_eq!(payloads.verify(&payload), Some(label));
    assert_eq!(Payloads::new(2).verify(&payload), None);
    for position in 0..payload.len() {
        let mut damaged = payload.to_vec();
        damaged[position] ^= 1;
        assert_eq!(payloads.verify(&damaged), None, "byte {position}");
        assert_eq!(payloads.verify(&payload[..position]), None);
    }
}

#[test]
fn the_hottest_of_300_files_gets_478_of_3000_writers() {
    let zipf = Zipf::new(300, 1.0);
    assert_eq!((0..3000).filter(|&writer| zipf.deal(writer, 3000) == 0).count(), 478);
    let even = Zipf::new(300, 0.0);
    assert!((0..3000).all(|writer| even.deal(writer, 3000) == writer / 10));
}

#[test]
fn a_mixture_is_weighted_and_clamped_and_refuses_unknown_keys() {
    let parse = |text: &str| text.parse::<toml::Value>().unwrap().try_into::<Sizes>();
    let sizes = parse(
        r#"[{ w = 3, dist = "lognormal", median_kib = 0.5, sigma = 0 }, { w = 1, dist = "fixed", kib = 999 }]"#,
    );
    assert!((sizes.unwrap().mean_bytes() / 1024.0 - 64.75).abs() < 0.5);
    assert!(parse(r#"[{ w = 1, dist = "fixed", kib = 1, sigma = 2 }]"#).is_err());
    assert!(parse("[]").is_err());

    let loguniform: Sizes = "loguniform:1024:262144".parse().unwrap();
    assert!((loguniform.mean_bytes() / (261_120.0 / 256_f64.ln()) - 1.0).abs() < 0.005);
    assert_eq!("fixed:100".parse::<Sizes>().unwrap().draw(&mut rng(1, &[])), 100);
    for bad in ["fixed:11", "fixed:262145", "loguniform:99:50", "normal:100", ""] {
        assert!(bad.parse::<Sizes>().is_err(), "{bad}");
    }
}

#[test]
fn every_arrival_process_keeps_the_mean_rate_of_each_step() {
    let rate = Rate { records_s: 7.5, steps: vec![(20.0, 0.0), (30.0, 2.0)] };
    let bursts = Arrival::OnOff { on_ms: 100.0, off_ms: 400.0 };
    for arrival in [Arrival::Poisson, bursts, Arrival::Tick { tick_ms: 200.0, jitter_ms: 20.0 }] {
        let mut counts = [0.0_f64; 4];
        for producer in 0..1000 {
            let times: Vec<_> =
                Arrivals::new(arrival, rate.clone(), 10.0..40.0, rng(1, &[producer])).collect();
            assert!(times.is_sorted());
            times.iter().for_each(|time| counts[time.as_secs() as usize / 10] += 1.0);
        }
        for (count, expected) in counts.into_iter().zip([0.0, 75_000.0, 0.0, 150_000.0]) {
            assert!((count - expected).abs() <= expected * 0.03, "{arrival:?}: {counts:?}");
        }
    }
}

#[test]
fn text_compresses_about_as_well_as_a_real_log_and_random_bytes_do_not() {
    for (content, ratios) in [(Content::Random, 0.99..1.0), (Content::Text, 6.0..9.0)] {
        let (payloads, label) = (Payloads::of(content, 1), Label { producer: 7, sequence: 9 });
        let payload = payloads.make(label, 250_000);
        assert_eq!(payloads.verify(&payload), Some(label));
        let mut pack = PackBuilder::default();
        pack.push(&NewRecord::of(&payload));
        let ratio = payload.len() as f64 / pack.finish(Compression::Zstd).1.len() as f64;
        assert!(ratios.contains(&ratio), "{content:?} shrinks {ratio} times");
    }
}
