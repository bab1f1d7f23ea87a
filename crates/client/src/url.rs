//! The URLs of nodes. A URL may hold a password, which is sent to the node and never printed.

use reqwest::Url;

use crate::ClientError;

/// The base URL of a node, without a trailing slash. `text` may omit `http://` unless it has
/// credentials, which that default would send unencrypted.
pub fn normalize_url(text: &str) -> Result<String, ClientError> {
    // The error omits `text`: in an invalid URL, any part may be the password.
    let create_error = |cause: &str| {
        ClientError::InvalidConfiguration(format!(
            "a node URL is invalid ({cause}); expected http(s)://[user:password@]host:port, with \
             the password percent-encoded"
        ))
    };
    let text = text.trim();
    let has_scheme = text.contains("://");
    if !has_scheme && text.contains('@') {
        return Err(create_error("credentials without a scheme"));
    }
    let url = Url::parse(&if has_scheme { text.to_owned() } else { format!("http://{text}") })
        .map_err(|cause| create_error(&cause.to_string()))?;
    if !matches!(url.scheme(), "http" | "https") {
        return Err(create_error("unsupported scheme"));
    }
    if url.query().or(url.fragment()).is_some() || url.path().contains('@') {
        return Err(create_error("?, # or @ after the host"));
    }
    // The HTTP client would leave such credentials in the URL, which it logs.
    let credentials = format!("{}{}", url.username(), url.password().unwrap_or_default());
    let decoded: Vec<(String, String)> =
        serde_urlencoded::from_str(&credentials).unwrap_or_default();
    if decoded
        .iter()
        .any(|(start, end)| (start.clone() + end).contains(char::REPLACEMENT_CHARACTER))
    {
        return Err(create_error("the credentials are not UTF-8"));
    }
    Ok(url.as_str().trim_end_matches('/').to_owned())
}

/// `url`, a result of [`normalize_url`], without its user name and password.
pub fn redact_url(url: &str) -> String {
    match url.split_once("://").zip(url.rsplit_once('@')) {
        Some(((scheme, _), (_, location))) => format!("{scheme}://{location}"),
        None => url.to_owned(),
    }
}
