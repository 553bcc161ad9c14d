//! A record as a line of JSON. The command line and the gateway both use this, so that they give the same text.

use std::io::Write;

use base64::prelude::{BASE64_STANDARD, Engine};

use super::Record;

impl Record {
    /// Adds the record to `out` as `tallyfs cat --format json` prints it, with its newline. A field that the record lacks is
    /// left out, and so is its kind unless `shows_kind` is set.
    pub fn write_json(&self, shows_kind: bool, out: &mut Vec<u8>) {
        self.write_json_in(None, shows_kind, out);
    }

    /// Like [`write_json`](Self::write_json), with the [path](crate::FilesReader::path) of its file among several.
    pub fn write_json_in(&self, path: Option<&str>, shows_kind: bool, out: &mut Vec<u8>) {
        let Self {
            offset,
            writer,
            sequence,
            data,
            kind,
            number,
            stamp: _,
            time,
            key,
            headers,
            is_null,
            timestamp_ms,
        } = self;
        _ = write!(out, r#"{{"offset":{offset},"writer":"{writer}","seq":{sequence},"#);
        if let Some(path) = path {
            out.extend_from_slice(br#""path":"#);
            write_string(path, out);
            out.push(b',');
        }
        if shows_kind {
            _ = write!(out, r#""kind":"{}","#, kind.name());
        }
        if let Some(number) = number {
            _ = write!(out, r#""number":{number},"#);
        }
        if let Some(time) = time {
            _ = write!(out, r#""time":"{}","#, humantime::format_rfc3339_micros(*time));
        }
        if let Some(timestamp_ms) = timestamp_ms {
            _ = write!(out, r#""timestamp_ms":{timestamp_ms},"#);
        }
        if let Some(key) = key {
            write_base64(r#""key":"#, Some(key), ",", out);
        }
        for (nth, (name, value)) in headers.iter_with_nulls().enumerate() {
            out.extend_from_slice(if nth == 0 { br#""headers":[["# } else { b",[" });
            write_string(name, out);
            write_base64(",", value, "]", out);
        }
        if !headers.is_empty() {
            out.extend_from_slice(b"],");
        }
        write_base64(r#""data":"#, (!is_null).then_some(data), "}\n", out);
    }
}

/// This crate doesn't use `serde_json`, whose comparisons with numbers would break type inference in its users' programs.
fn write_string(text: &str, out: &mut Vec<u8>) {
    out.push(b'"');
    for byte in text.bytes() {
        match byte {
            b'"' | b'\\' => out.extend([b'\\', byte]),
            ..b' ' => _ = write!(out, "\\u{byte:04x}"),
            _ => out.push(byte),
        }
    }
    out.push(b'"');
}

fn write_base64(before: &str, bytes: Option<&[u8]>, after: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(before.as_bytes());
    let Some(bytes) = bytes else {
        _ = write!(out, "null{after}");
        return;
    };
    let start = out.len() + 1;
    // The first and the last of these stay, as the string's quotes.
    out.resize(start + bytes.len().div_ceil(3) * 4 + 1, b'"');
    BASE64_STANDARD.encode_slice(bytes, &mut out[start..]).expect("there is room");
    out.extend_from_slice(after.as_bytes());
}
