//! Resolves the host names of relays with the system's present configuration.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    pin::Pin,
    time::Duration,
};

use iroh::dns::{BoxIter, DnsError, DnsResolver, Resolver, TxtRecordData};

/// iroh also applies its own timeout to each lookup.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);

type Lookup<T> = Pin<Box<dyn Future<Output = Result<BoxIter<T>, DnsError>> + Send>>;

/// Reads the configuration for each lookup. iroh's resolver reads it again only when an IP address changes, and a DHCP
/// client writes it after that.
#[derive(Debug)]
pub(super) struct ReloadingResolver;

fn build_resolver() -> DnsResolver {
    DnsResolver::builder().with_system_defaults().disable_fallback().build()
}

impl Resolver for ReloadingResolver {
    fn lookup_ipv4(&self, host: String) -> Lookup<Ipv4Addr> {
        Box::pin(async move {
            let addresses = build_resolver().lookup_ipv4(host, LOOKUP_TIMEOUT).await?;
            Ok(Box::new(addresses.filter_map(|ip| if let IpAddr::V4(ip) = ip { Some(ip) } else { None })) as _)
        })
    }

    fn lookup_ipv6(&self, host: String) -> Lookup<Ipv6Addr> {
        Box::pin(async move {
            let addresses = build_resolver().lookup_ipv6(host, LOOKUP_TIMEOUT).await?;
            Ok(Box::new(addresses.filter_map(|ip| if let IpAddr::V6(ip) = ip { Some(ip) } else { None })) as _)
        })
    }

    /// Only discovery, which is off, needs TXT records.
    fn lookup_txt(&self, _host: String) -> Lookup<TxtRecordData> {
        Box::pin(async { Ok(Box::new(std::iter::empty()) as _) })
    }

    fn clear_cache(&self) {}

    fn reset(&self) -> Box<dyn Resolver> {
        Box::new(Self)
    }
}
