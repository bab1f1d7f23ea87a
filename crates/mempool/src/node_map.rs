//! A map whose keys are mostly the indexes of members, for the lookups that each batch makes.

use std::collections::BTreeMap;

use slotfin_types::NodeIndex;

/// Bounds the table, whatever index a peer names.
const MAX_TABLE_ENTRIES: usize = 4_096;

/// A key whose order is that of its node. Keys without a node are the largest.
pub(crate) trait NodeKey: Copy + Ord {
    fn get_node(self) -> Option<NodeIndex>;

    fn get_table_index(self) -> Option<usize> {
        self.get_node().map(NodeIndex::to_usize).filter(|index| *index < MAX_TABLE_ENTRIES)
    }
}

impl NodeKey for NodeIndex {
    fn get_node(self) -> Option<NodeIndex> {
        Some(self)
    }
}

/// An ordered map that finds a member's entry by its index.
#[derive(Clone)]
pub(crate) struct NodeMap<K, V> {
    table: Vec<Option<(K, V)>>,
    /// The entries whose keys have no [`NodeKey::get_table_index`].
    overflow: BTreeMap<K, V>,
}

impl<K, V> Default for NodeMap<K, V> {
    fn default() -> Self {
        Self { table: Vec::new(), overflow: BTreeMap::new() }
    }
}

impl<K: NodeKey, V> NodeMap<K, V> {
    pub fn get(&self, key: K) -> Option<&V> {
        match key.get_table_index() {
            Some(index) => self.table.get(index)?.as_ref().map(|(_, value)| value),
            None => self.overflow.get(&key),
        }
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        match key.get_table_index() {
            Some(index) => self.table.get_mut(index)?.as_mut().map(|(_, value)| value),
            None => self.overflow.get_mut(&key),
        }
    }

    pub fn get_or_insert_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let Some(index) = key.get_table_index() else {
            return self.overflow.entry(key).or_default();
        };
        if index >= self.table.len() {
            self.table.resize_with(index + 1, || None);
        }
        &mut self.table[index].get_or_insert_with(|| (key, V::default())).1
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        match key.get_table_index() {
            Some(index) => self.table.get_mut(index)?.take().map(|(_, value)| value),
            None => self.overflow.remove(&key),
        }
    }

    /// The entries by ascending key.
    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        let entries = self.table.iter().flatten().map(|(key, value)| (key, value));
        entries.chain(&self.overflow).map(|(key, value)| (*key, value))
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_beyond_the_table_keep_their_order_and_do_not_grow_it() {
        let mut map = NodeMap::<NodeIndex, u32>::default();
        for index in [u32::MAX, 7, 4_096, 0, 7] {
            *map.get_or_insert_default(NodeIndex(index)) += 1;
        }
        assert_eq!(map.remove(NodeIndex(0)), Some(1));
        let entries = Vec::from_iter(map.iter().map(|(node, count)| (node.0, *count)));
        assert_eq!(entries, [(7, 2), (4_096, 1), (u32::MAX, 1)]);
        assert_eq!((map.table.len(), map.get(NodeIndex(8))), (8, None));
    }
}
