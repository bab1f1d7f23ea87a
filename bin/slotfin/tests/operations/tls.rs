//! A node behind a TLS proxy with a private certificate authority and a password.

use std::{
    io::{Read as _, Write as _},
    net::TcpListener,
    sync::Arc,
};

use rustls::{ServerConfig, ServerConnection, StreamOwned, crypto::aws_lc_rs};

use crate::workspace::Workspace;

/// Refuses each request as `pruned`. Returns the port and the certificate.
fn start_proxy() -> (u16, String) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(
            vec![identity.cert.der().clone()],
            identity.signing_key.serialize_der().try_into().unwrap(),
        );
    let (config, listener) = (Arc::new(config.unwrap()), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = listener.local_addr().unwrap().port();
    std::thread::spawn(move || {
        let body = r#"{"error": {"code": "pruned", "message": "sent over TLS"}}"#;
        let response = format!("HTTP/1.1 410 Gone\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        for socket in listener.incoming().flatten() {
            let mut stream =
                StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), socket);
            let _ =
                stream.read(&mut [0; 4_096]).and_then(|_| stream.write_all(response.as_bytes()));
        }
    });
    (port, identity.cert.pem())
}

#[test]
fn ssl_cert_file_is_trusted_and_the_password_is_never_printed() {
    let (workspace, (port, certificate)) = (Workspace::with_keys(), start_proxy());
    workspace.write_file("roots.pem", &certificate);
    for (arguments, roots_file, expected_text) in [
        ("status --retry-timeout-s 0", None, "UnknownIssuer"),
        ("status", Some("roots.pem"), "sent over TLS"),
        ("status --help", None, "SLOTFIN_NODES"),
    ] {
        let mut command = workspace.build_command(arguments);
        command.env("SLOTFIN_NODES", format!("https://user:hunter2@127.0.0.1:{port}"));
        let output = command.envs(roots_file.map(|file| ("SSL_CERT_FILE", file))).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains(expected_text) && !text.contains("hunter2"), "{text}");
    }
}
