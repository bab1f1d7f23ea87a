//! Identifies the client to which the limits apply.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use axum::http::HeaderMap;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// An IP address or a network in a configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct IpNetwork(pub IpNet);

impl TryFrom<String> for IpNetwork {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let address = text.trim().parse::<IpAddr>().map(|address| address.to_canonical().into());
        address.or_else(|_| text.trim().parse()).map(Self).map_err(|_| {
            format!("found {text:?}, expected an IP address or a network such as 10.0.0.0/24")
        })
    }
}

pub(crate) fn is_trusted(proxies: &[IpNetwork], address: IpAddr) -> bool {
    proxies.iter().any(|proxy| proxy.0.contains(&address.to_canonical()))
}

/// An IPv4 address, or the /64 network of an IPv6 one, which is what one subscriber gets.
pub(crate) fn convert_to_client(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// The client of a request from `peer`. Each proxy appends the address of its own peer, so the entries
/// before the last untrusted one are the client's own text.
pub(crate) fn identify_client(proxies: &[IpNetwork], peer: IpAddr, headers: &HeaderMap) -> IpAddr {
    let parse_entry = |entry: &[u8]| {
        let text = str::from_utf8(entry).ok()?.trim();
        text.parse().or_else(|_| text.parse::<SocketAddr>().map(|address| address.ip())).ok()
    };
    let values = headers.get_all("x-forwarded-for").iter().rev();
    let mut entries = values.flat_map(|value| value.as_bytes().rsplit(|byte| *byte == b','));
    let mut address = peer;
    while is_trusted(proxies, address)
        && let Some(previous_hop) = entries.next().and_then(parse_entry)
    {
        address = previous_hop;
    }
    convert_to_client(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_trusted_proxies_name_the_client() {
        let proxies = ["10.0.0.0/24", " ::1"].map(|text| text.to_owned().try_into().unwrap());
        for (peer, values, expected) in [
            ("192.0.2.9", &["192.0.2.1"][..], "192.0.2.9"),
            ("10.0.0.1", &[], "10.0.0.1"),
            ("10.0.0.1", &["192.0.2.1, unknown"], "10.0.0.1"),
            ("::ffff:10.0.0.1", &["<text>, 192.0.2.7, 192.0.2.1:443"], "192.0.2.1"),
            ("::1", &["192.0.2.7", "192.0.2.1", "10.0.0.2"], "192.0.2.1"),
            ("10.0.0.1", &["2001:DB8:0:1:2::3"], "2001:db8:0:1::"),
        ] {
            let name = axum::http::HeaderName::from_static("x-forwarded-for");
            let headers =
                values.iter().map(|value| (name.clone(), value.parse().unwrap())).collect();
            let client = identify_client(&proxies, peer.parse().unwrap(), &headers);
            assert_eq!(client.to_string(), expected, "{peer} {values:?}");
        }
        assert!(IpNetwork::try_from("proxy.example".to_owned()).is_err());
    }
}
