//! The files of a gateway's certificate from another authority, which it reads again when they change.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use tls::PublicCertificate;

use crate::exit::{self, Exit};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// With --credentials: a certificate and its chain from your own authority, in PEM, to show to HTTPS and Kafka clients.
    /// It is read again whenever it changes
    #[arg(long, value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// That certificate's key [default: in the same file]
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

struct Files {
    chain: PathBuf,
    key: PathBuf,
}

impl Options {
    /// The certificate, which a thread keeps up to date from then on.
    pub fn watch(&self, is_secured: bool) -> Result<Option<PublicCertificate>> {
        let Some(chain) = self.tls_cert.clone() else { return Ok(None) };
        if !is_secured {
            return Err(
                Exit::Usage.because("--tls-cert is for a secured cluster's gateway; add --credentials FILE")
            );
        }
        let files = Files { key: self.tls_key.clone().unwrap_or_else(|| chain.clone()), chain };
        let unusable = |error| Exit::Usage.because(exit::explain(&error));
        let texts = files.read().map_err(unusable)?;
        let certificate = files.parse(&texts).map_err(unusable)?;
        let shown = certificate.clone();
        thread::Builder::new().spawn(move || files.follow(texts, &shown)).context("can't start threads")?;
        Ok(Some(certificate))
    }
}

impl Files {
    fn read(&self) -> Result<[Vec<u8>; 2]> {
        let read = |path: &Path| fs::read(path).with_context(|| format!("can't read {}", path.display()));
        Ok([read(&self.chain)?, read(&self.key)?])
    }

    fn parse(&self, [chain, key]: &[Vec<u8>; 2]) -> Result<PublicCertificate> {
        PublicCertificate::from_pem(chain, key).with_context(|| {
            format!("can't use {} with the key in {}", self.chain.display(), self.key.display())
        })
    }

    /// It compares contents, since tools swap files, links or whole directories. The two files don't change at the same
    /// instant, so a pair that is no good leaves the last good one in use.
    fn follow(&self, mut in_use: [Vec<u8>; 2], shown: &PublicCertificate) {
        let mut last_complaint = None;
        loop {
            thread::sleep(CHECK_INTERVAL);
            let reloaded = self.read().and_then(|texts| {
                if texts != in_use {
                    shown.replace(&self.parse(&texts)?);
                    in_use = texts;
                    tracing::info!(file = %self.chain.display(), "showing a new certificate");
                }
                Ok(())
            });
            let complaint = reloaded.err().map(|error| exit::explain(&error));
            if let Some(error) = complaint.as_ref().filter(|_| complaint != last_complaint) {
                tracing::warn!(error, "still showing the earlier certificate");
            }
            last_complaint = complaint;
        }
    }
}
