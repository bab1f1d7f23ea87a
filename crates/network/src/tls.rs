//! TLS 1.3 with raw public keys (RFC 7250). Both sides prove an Ed25519 node identity, so there
//! are no certificates, authorities or expiry dates.

use std::{collections::HashSet, sync::Arc};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use slotfin_types::{NodeIdentity, ProtocolVersion};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::socket::configure_socket;

pub(crate) type TlsStream = tokio_rustls::TlsStream<TcpStream>;

/// The DER bytes before the seed in an Ed25519 PKCS #8 document (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER bytes before the key in an Ed25519 SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// An ALPN name is this, a protocol version in decimal and, unless it is 0, a dot and a revision.
const ALPN_PREFIX: &str = "slotfin/";

/// The optional messages of the transport that a release understands. Unlike a protocol version, a
/// revision needs no activation: a connection has the highest that both sides support.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WireRevision(pub u32);

impl WireRevision {
    /// Adds address records.
    pub const ADDRESSES: Self = Self(1);
    /// The highest revision that this release supports.
    pub const LATEST: Self = Self::ADDRESSES;
}

fn load_key(seed: &[u8; 32]) -> Result<CertifiedKey, Error> {
    let key = aws_lc_rs::sign::any_eddsa_type(&[PRIVATE_KEY_PREFIX, seed].concat().into())?;
    let public_key = key.public_key().ok_or(CertificateError::BadEncoding)?.to_vec();
    Ok(CertifiedKey::new(vec![public_key.into()], key))
}

fn parse_identity(public_key: &CertificateDer<'_>) -> Option<NodeIdentity> {
    public_key.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok().map(NodeIdentity)
}

/// The identity that the Ed25519 `seed` proves.
pub fn derive_identity(seed: &[u8; 32]) -> Result<NodeIdentity, Error> {
    Ok(parse_identity(load_key(seed)?.end_entity_cert()?).ok_or(CertificateError::BadEncoding)?)
}

/// The identity that the other side of `stream` proved.
pub(crate) fn get_peer_identity(stream: &TlsStream) -> Option<NodeIdentity> {
    parse_identity(stream.get_ref().1.peer_certificates()?.first()?)
}

/// In the order of preference, because a server selects the first of its names that the client offers.
fn list_alpn_names(max_version: ProtocolVersion, max_revision: WireRevision) -> Vec<Vec<u8>> {
    let names = (ProtocolVersion::BASE.0..=max_version.0).flat_map(|version| {
        (0..=max_revision.0).map(move |revision| match revision {
            0 => format!("{ALPN_PREFIX}{version}"),
            _ => format!("{ALPN_PREFIX}{version}.{revision}"),
        })
    });
    names.rev().map(String::into_bytes).collect()
}

/// The highest version and revision that both sides of `stream` support; `None` if one has named none.
pub(crate) fn get_negotiated_version(
    stream: &TlsStream,
) -> Option<(ProtocolVersion, WireRevision)> {
    let name = str::from_utf8(stream.get_ref().1.alpn_protocol()?).ok()?;
    let numbers = name.strip_prefix(ALPN_PREFIX)?;
    let (version, revision) = numbers.split_once('.').unwrap_or((numbers, "0"));
    Some((version.parse().ok()?, WireRevision(revision.parse().ok()?)))
}

/// Both roles of the TLS handshake.
#[derive(Clone)]
pub(crate) struct TlsEndpoint {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl TlsEndpoint {
    /// Sessions are never resumed, so each connection proves possession of the key anew.
    /// Without `allowed_identities`, the other side may prove any identity.
    pub fn new(
        seed: &[u8; 32],
        allowed_identities: Option<HashSet<NodeIdentity>>,
        (max_version, max_revision): (ProtocolVersion, WireRevision),
    ) -> Result<Self, Error> {
        // With the default groups, a dialer also computes a P-384 key share that is never used.
        let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768];
        let provider = Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() });
        let algorithms = provider.signature_verification_algorithms;
        let verifier = Arc::new(IdentityVerifier { allowed_identities, algorithms });
        let key = Arc::new(load_key(seed)?);
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key.clone())));
        server.send_tls13_tickets = 0;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key)));
        client.resumption = Resumption::disabled();
        server.alpn_protocols = list_alpn_names(max_version, max_revision);
        client.alpn_protocols.clone_from(&server.alpn_protocols);
        Ok(Self { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }

    pub async fn accept_stream(&self, socket: TcpStream) -> std::io::Result<TlsStream> {
        configure_socket(&socket)?;
        Ok(self.acceptor.accept(socket).await?.into())
    }

    pub async fn connect_stream(&self, socket: TcpStream) -> std::io::Result<TlsStream> {
        configure_socket(&socket)?;
        let server_name = ServerName::from(socket.peer_addr()?.ip());
        Ok(self.connector.connect(server_name, socket).await?.into())
    }
}

#[derive(Debug)]
struct IdentityVerifier {
    allowed_identities: Option<HashSet<NodeIdentity>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl IdentityVerifier {
    fn check_identity(&self, public_key: &CertificateDer<'_>) -> Result<(), Error> {
        match parse_identity(public_key) {
            Some(identity)
                if self
                    .allowed_identities
                    .as_ref()
                    .is_none_or(|allowed| allowed.contains(&identity)) =>
            {
                Ok(())
            }
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }
}

/// The methods that rustls declares identically in its two verifier traits.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _public_key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            public_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let public_key = public_key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &public_key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for IdentityVerifier {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        _public_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        // The dialer compares the identity afterwards. Any server may pass it a handover proof.
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for IdentityVerifier {
    define_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_identity(public_key).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    const SERVER_SEED: [u8; 32] = [1; 32];
    const CLIENT_SEED: [u8; 32] = [2; 32];
    const UNLISTED_SEED: [u8; 32] = [3; 32];
    const VERSION: (ProtocolVersion, WireRevision) = (ProtocolVersion::BASE, WireRevision(0));

    /// Connects a client that presents the key of `claimed_seed` and signs with `signing_seed`.
    async fn authenticate_client(
        claimed_seed: [u8; 32],
        signing_seed: [u8; 32],
    ) -> Option<NodeIdentity> {
        let allow_seed = |seed| HashSet::from([derive_identity(seed).unwrap()]);
        let server =
            TlsEndpoint::new(&SERVER_SEED, Some(allow_seed(&CLIENT_SEED)), VERSION).unwrap();
        let mut client =
            TlsEndpoint::new(&signing_seed, Some(allow_seed(&SERVER_SEED)), VERSION).unwrap();
        let key = CertifiedKey::new(
            load_key(&claimed_seed).unwrap().cert,
            load_key(&signing_seed).unwrap().key,
        );
        let mut config = ClientConfig::clone(client.connector.config());
        config.client_auth_cert_resolver =
            Arc::new(AlwaysResolvesClientRawPublicKeys::new(Arc::new(key)));
        client.connector = Arc::new(config).into();

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client_socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (server_socket, _) = listener.accept().await.unwrap();
        let (accepted, _) =
            tokio::join!(server.accept_stream(server_socket), client.connect_stream(client_socket));
        get_peer_identity(&accepted.ok()?)
    }

    #[test]
    fn the_alpn_names_are_fixed() {
        let expected = ["slotfin/6.1", "slotfin/6", "slotfin/5.1", "slotfin/5"].map(str::as_bytes);
        assert_eq!(list_alpn_names(ProtocolVersion(6), WireRevision(1)), expected);
    }

    #[tokio::test]
    async fn only_the_holder_of_a_listed_key_is_accepted() {
        let expected = derive_identity(&CLIENT_SEED).unwrap();
        assert_eq!(authenticate_client(CLIENT_SEED, CLIENT_SEED).await, Some(expected));
        assert_eq!(authenticate_client(UNLISTED_SEED, UNLISTED_SEED).await, None);
        assert_eq!(authenticate_client(CLIENT_SEED, UNLISTED_SEED).await, None);
    }
}
