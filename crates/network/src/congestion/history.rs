//! Recent rate samples, kept apart by path so that a peer with a slow downlink does not lower the uplink estimate.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::sampler::Route;

const MAX_SAMPLE_COUNT: usize = 16;
const MAX_ROUTE_COUNT: usize = 32;
/// A route's samples expire when another route has a sample this much later. Nothing expires while the node is idle.
const ROUTE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct RouteSamples {
    route: Route,
    update_time: Instant,
    /// Oldest first.
    rates: VecDeque<f64>,
}

impl RouteSamples {
    fn get_quantile(&self, quantile: f64) -> f64 {
        let mut rates = [0.0; MAX_SAMPLE_COUNT];
        let rates = &mut rates[..self.rates.len()];
        rates.iter_mut().zip(&self.rates).for_each(|(target, rate)| *target = *rate);
        rates.sort_by(f64::total_cmp);
        rates[((rates.len() - 1) as f64 * quantile).round() as usize]
    }
}

#[derive(Debug, Default)]
pub(super) struct RateHistory {
    /// Least recently updated first.
    routes: VecDeque<RouteSamples>,
}

impl RateHistory {
    /// Adds a sample, and returns the lower of it and the route's previous sample, or zero if there is none.
    pub fn add_sample(&mut self, now: Instant, route: Route, rate: f64) -> f64 {
        let index = self.routes.iter().position(|samples| samples.route == route);
        let mut rates =
            index.and_then(|index| self.routes.remove(index)).map_or_else(VecDeque::new, |samples| samples.rates);
        let sustained_rate = rates.back().map_or(0.0, |previous| previous.min(rate));
        if rates.len() == MAX_SAMPLE_COUNT {
            rates.pop_front();
        }
        rates.push_back(rate);
        self.routes.retain(|samples| now - samples.update_time < ROUTE_TIMEOUT);
        if self.routes.len() == MAX_ROUTE_COUNT {
            self.routes.pop_front();
        }
        self.routes.push_back(RouteSamples { route, update_time: now, rates });
        sustained_rate
    }

    /// Raises the samples of the latest route to `rate`, which the link has proved to carry.
    pub fn raise_samples(&mut self, rate: f64) {
        let samples = self.routes.back_mut().into_iter().flat_map(|samples| &mut samples.rates);
        samples.for_each(|sample| *sample = sample.max(rate));
    }

    /// Returns the highest `quantile` of any route, because the uplink is at least as fast as every route.
    pub fn get_rate(&self, quantile: f64) -> Option<f64> {
        self.routes.iter().map(|samples| samples.get_quantile(quantile)).max_by(f64::total_cmp)
    }

    /// Returns the routes whose median rate is below `rate`.
    pub fn list_slower_routes(&self, rate: f64) -> Vec<Route> {
        self.routes.iter().filter(|samples| samples.get_quantile(0.5) < rate).map(|samples| samples.route).collect()
    }
}
