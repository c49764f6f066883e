//! The `ledger` setting.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::link::Endpoint;

/// The most addresses in one setting. A cluster has at most five replicas, and a replacement adds some.
const MAX_ADDRESS_COUNT: usize = 16;

/// The addresses of the ledger's replicas: at least one IP address or host name, each with a port. As
/// text they are separated by commas. A configuration file may also have an array.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Setting", into = "String")]
pub struct LedgerAddresses(Vec<String>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected \"HOST:PORT\", or an array of such strings")]
enum Setting {
    Text(String),
    List(Vec<String>),
}

impl LedgerAddresses {
    /// Each address as `HOST:PORT`.
    pub fn as_slice(&self) -> &[String] {
        &self.0
    }
}

impl FromStr for LedgerAddresses {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let addresses = Vec::from_iter(text.split(',').map(|address| address.trim().to_owned()));
        let is_valid =
            |text: &&String| text.parse::<SocketAddr>().is_ok() || text.parse::<Endpoint>().is_ok();
        if let Some(address) = addresses.iter().find(|address| !is_valid(address)) {
            return Err(format!(
                "{address:?}: expected the ledger's IP address or host name and its port, such as ledger.example.org:7400"
            ));
        }
        if addresses.len() > MAX_ADDRESS_COUNT {
            return Err(format!(
                "{} ledger addresses exceed the limit of {MAX_ADDRESS_COUNT}",
                addresses.len()
            ));
        }
        Ok(Self(addresses))
    }
}

impl TryFrom<Setting> for LedgerAddresses {
    type Error = String;

    fn try_from(setting: Setting) -> Result<Self, String> {
        match setting {
            Setting::Text(text) => text.parse(),
            Setting::List(addresses) => addresses.join(",").parse(),
        }
    }
}

impl From<SocketAddr> for LedgerAddresses {
    fn from(address: SocketAddr) -> Self {
        Self(vec![address.to_string()])
    }
}

impl From<LedgerAddresses> for String {
    fn from(addresses: LedgerAddresses) -> Self {
        addresses.to_string()
    }
}

impl fmt::Display for LedgerAddresses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.join(","))
    }
}

#[cfg(test)]
mod tests {
    use crate::Config;

    fn parse_setting(value: &str) -> Result<Vec<String>, String> {
        let config: Config =
            toml::from_str(&format!("ledger = {value}")).map_err(|it| it.to_string())?;
        Ok(config.ledger.unwrap().as_slice().to_vec())
    }

    #[test]
    fn setting_is_one_address_a_list_or_an_array() {
        assert_eq!(parse_setting("'10.0.0.1:7400'").unwrap(), ["10.0.0.1:7400"]);
        for value in ["'a.example:1, [::1]:2'", "['a.example:1', '[::1]:2']"] {
            assert_eq!(parse_setting(value).unwrap(), ["a.example:1", "[::1]:2"]);
        }
        for value in ["[]", "''", "'a.example'", "'a.example:1,'", "'http://a.example:1'"] {
            assert!(
                parse_setting(value).unwrap_err().contains("host name and its port"),
                "{value}"
            );
        }
    }
}
