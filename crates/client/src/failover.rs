//! Sends a request to the node that last worked, and to the others in turn if that fails or is late.
//! Each client has its own random order, so the clients of a failed node spread out, while the calls of
//! one client stay together and keep sharing requests.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt as _, stream::FuturesUnordered};
use rand::seq::SliceRandom as _;
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, ClientError, node::Node};

/// The indexes of `node_count` nodes in a random order.
pub(crate) fn draw_failover_order(node_count: usize) -> Arc<[usize]> {
    let mut indexes = Vec::from_iter(0..node_count);
    indexes.shuffle(&mut rand::rng());
    indexes.into()
}

/// The first of `nodes` without a backoff, or else the first.
pub(crate) fn choose_node<'a>(
    mut nodes: impl Iterator<Item = &'a Node> + Clone,
) -> Option<&'a Node> {
    nodes.clone().find(|node| !node.backoff.is_active()).or_else(|| nodes.next())
}

impl Client {
    /// Each node once in the order of failover, ending with the one at `index`.
    pub(crate) fn iter_nodes_after(&self, index: usize) -> impl Iterator<Item = &Node> + Clone {
        let position = self.failover_order.iter().position(|&other| other == index);
        let (earlier, later) = self.failover_order.split_at(position.map_or(0, |last| last + 1));
        later.iter().chain(earlier).map(|&index| &self.nodes[index])
    }

    /// The index of the node that replaces the one at `index`.
    pub(crate) fn choose_next_index(&self, index: usize) -> usize {
        choose_node(self.iter_nodes_after(index)).map_or(index, |node| node.index)
    }

    pub(crate) async fn try_nodes<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        send_request: impl Fn(&'a Node) -> F,
    ) -> Result<T, ClientError> {
        Ok(self
            .try_nodes_from(self.get_preferred_index(), self.get_hedge_delay(), send_request)
            .await?
            .1)
    }

    /// Makes passes over all nodes from `first_index`, and returns the index of the node that
    /// succeeded with its answer. Even a refusal ends the call only after its pass, because a node
    /// that lags refuses what the others accept. After `hedge_delay` without an answer, the next
    /// node is asked as well.
    pub(crate) async fn try_nodes_from<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        first_index: usize,
        hedge_delay: Option<Duration>,
        send_request: impl Fn(&'a Node) -> F,
    ) -> Result<(usize, T), ClientError> {
        let start = Instant::now();
        loop {
            let errors = match self.run_pass(first_index, hedge_delay, &send_request).await {
                Ok(answer) => return Ok(answer),
                Err(errors) => errors,
            };
            let error = (errors.into_iter())
                .max_by_key(|error| (error.is_conclusive(), error.is_transient(), error.get_code()))
                .expect("a client has at least one node");
            if !error.is_transient() || start.elapsed() >= self.options.retry_timeout {
                return Err(error);
            }
            sleep(self.options.retry_delay).await;
        }
    }

    /// The first answer with the index of its node, or the errors of all nodes.
    async fn run_pass<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        first_index: usize,
        hedge_delay: Option<Duration>,
        send_request: &impl Fn(&'a Node) -> F,
    ) -> Result<(usize, T), Vec<ClientError>> {
        let _call = self.hedge_budget.start_call();
        let (mut errors, mut requests) = (Vec::new(), FuturesUnordered::new());
        let (mut tried_indexes, mut awaited_indexes) = (Vec::new(), Vec::new());
        let start_time = Instant::now();
        let mut next_request = Some((&self.nodes[first_index], None));
        while errors.len() < self.nodes.len() {
            let mut delay = hedge_delay.map(|_| self.get_hedge_interval());
            if let Some((node, hedge_guard)) = next_request {
                tried_indexes.push(node.index);
                awaited_indexes.push(node.index);
                delay = hedge_delay;
                let request = self.run_on_checked_node(node, send_request(node));
                requests.push(async move {
                    let _hedge_guard = hedge_guard;
                    (node.index, request.await)
                });
            }
            let result = timeout(delay.unwrap_or(Duration::MAX), requests.next()).await;
            let choose_untried_node = || {
                let nodes = self.iter_nodes_after(first_index);
                choose_node(nodes.filter(|node| !tried_indexes.contains(&node.index)))
            };
            next_request = match result.ok().flatten() {
                Some((index, Ok(answer))) => {
                    (awaited_indexes.iter().take_while(|&&overtaken| overtaken != index))
                        .for_each(|&overtaken| self.nodes[overtaken].backoff.record_failure());
                    self.set_preferred_index(index);
                    return Ok((index, answer));
                }
                Some((index, Err(error))) => {
                    awaited_indexes.retain(|&other| other != index);
                    errors.push(error);
                    choose_untried_node().map(|node| (node, None))
                }
                None => (awaited_indexes.last().map(|&index| &self.nodes[index]))
                    // On a slow link, a further download only shares the rate, so each waits twice as long.
                    .filter(|late_node| {
                        let slot_count = 2_u32.saturating_pow(awaited_indexes.len() as u32 - 1);
                        !late_node.endpoint.is_downloading()
                            || start_time.elapsed() / slot_count >= self.get_slot_duration()
                    })
                    .zip(choose_untried_node())
                    .and_then(|(late_node, node)| {
                        Some((node, Some(self.hedge_budget.start_hedge(late_node, node)?)))
                    }),
            };
        }
        Err(errors)
    }

    pub(crate) async fn run_on_checked_node<T>(
        &self,
        node: &Node,
        request: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        node.backoff.record_request();
        let record_error = |error: &ClientError| {
            node.is_chain_checked.store(false, Relaxed);
            if error.affects_other_calls() {
                node.backoff.record_failure();
            }
        };
        if !node.is_chain_checked.load(Relaxed) {
            self.fetch_checked_status(node).await.inspect_err(record_error)?;
        }
        request.await.inspect(|_| node.backoff.record_answer()).inspect_err(record_error)
    }
}
