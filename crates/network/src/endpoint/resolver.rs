//! Resolves the host names of relays with the system's present configuration.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    pin::Pin,
    sync::Arc,
    time::Duration,
};

use iroh::dns::{BoxIter, DnsError, DnsResolver, Resolver, TxtRecordData};
use parking_lot::Mutex;

/// iroh also applies its own timeout to each lookup.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
const CONFIGURATION_PATHS: [&str; 2] = ["/etc/resolv.conf", "/etc/hosts"];

type Lookup<T> = Pin<Box<dyn Future<Output = Result<BoxIter<T>, DnsError>> + Send>>;
/// The contents of each of `CONFIGURATION_PATHS` that is readable.
type Configuration = [Option<Vec<u8>>; 2];

/// Reads the configuration for each lookup. iroh's resolver reads it again only when an IP address changes, and a DHCP
/// client writes it after that.
#[derive(Debug, Default)]
pub(super) struct ReloadingResolver(Mutex<Option<(Configuration, Arc<DnsResolver>)>>);

fn read_configuration() -> Configuration {
    CONFIGURATION_PATHS.map(|path| std::fs::read(path).ok())
}

impl ReloadingResolver {
    /// Returns the same resolver while `configuration` is unchanged, so that its cache answers during a DNS outage.
    fn get_resolver(&self, configuration: Configuration) -> Arc<DnsResolver> {
        let build_resolver = || Arc::new(DnsResolver::builder().with_system_defaults().disable_fallback().build());
        let mut current = self.0.lock();
        current.take_if(|(previous, _)| *previous != configuration);
        current.get_or_insert_with(|| (configuration, build_resolver())).1.clone()
    }
}

impl Resolver for ReloadingResolver {
    fn lookup_ipv4(&self, host: String) -> Lookup<Ipv4Addr> {
        let resolver = self.get_resolver(read_configuration());
        Box::pin(async move {
            let addresses = resolver.lookup_ipv4(host, LOOKUP_TIMEOUT).await?;
            Ok(Box::new(addresses.filter_map(|ip| if let IpAddr::V4(ip) = ip { Some(ip) } else { None })) as _)
        })
    }

    fn lookup_ipv6(&self, host: String) -> Lookup<Ipv6Addr> {
        let resolver = self.get_resolver(read_configuration());
        Box::pin(async move {
            let addresses = resolver.lookup_ipv6(host, LOOKUP_TIMEOUT).await?;
            Ok(Box::new(addresses.filter_map(|ip| if let IpAddr::V6(ip) = ip { Some(ip) } else { None })) as _)
        })
    }

    /// Only discovery, which is off, needs TXT records.
    fn lookup_txt(&self, _host: String) -> Lookup<TxtRecordData> {
        Box::pin(async { Ok(Box::new(std::iter::empty()) as _) })
    }

    fn clear_cache(&self) {
        *self.0.lock() = None;
    }

    fn reset(&self) -> Box<dyn Resolver> {
        Box::new(Self::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn keep_resolver_until_the_configuration_changes() {
        let resolver = ReloadingResolver::default();
        let [first, repeated, changed] =
            [b"a", b"a", b"b"].map(|bytes| resolver.get_resolver([Some(bytes.to_vec()), None]));
        assert!(Arc::ptr_eq(&first, &repeated), "an unchanged configuration has discarded the cache");
        assert!(!Arc::ptr_eq(&first, &changed), "a changed configuration has not been loaded");
    }
}
