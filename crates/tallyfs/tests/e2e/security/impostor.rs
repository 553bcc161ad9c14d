//! A caller that shows one authority's certificate to the nodes of another.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use protocol::Role;
use rpc::{Credentials, TransportSecurity};
use runtime::net::Stream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

struct Impostor(TlsConnector);

pub fn credentials(own_pem: &str, their_authority_pem: &str) -> Credentials {
    let key = PrivateKeyDer::from_pem_slice(own_pem.as_bytes()).unwrap();
    let chain = CertificateDer::pem_slice_iter(own_pem.as_bytes()).map_while(Result::ok).collect();
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(their_authority_pem.as_bytes()).unwrap()).unwrap();
    let builder =
        ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions();
    let config = builder.unwrap().with_root_certificates(roots).with_client_auth_cert(chain, key).unwrap();
    Credentials { transport: Arc::new(Impostor(Arc::new(config).into())), token: None }
}

impl TransportSecurity for Impostor {
    fn connect(&self, Stream { reader, writer }: Stream, callee: Role) -> BoxFuture<'_, io::Result<Stream>> {
        Box::pin(async move {
            let name = format!("{callee}.tallyfs.invalid").try_into().unwrap();
            let (reader, writer) =
                tokio::io::split(self.0.connect(name, tokio::io::join(reader, writer)).await?);
            Ok(Stream { reader: Box::new(reader), writer: Box::new(writer) })
        })
    }

    fn accept(&self, _: Stream) -> BoxFuture<'_, io::Result<(Stream, Option<Role>)>> {
        unreachable!("it only calls")
    }
}
