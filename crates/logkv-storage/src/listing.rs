//! Listings whose names always ascend strictly, so that no loop over them can repeat a request.
//!
//! A sequencer refuses a server that lists in another order or repeats `start_after`. A store that is already
//! on one must remain readable, so such a page is replaced by a sorted listing up to the prefix's end.

use std::iter::once;

use crate::{BucketClient, BucketError, ObjectInfo};

const LIST_PAGE_OBJECTS: usize = 1000;

impl BucketClient {
    /// Returns the first object under `prefix` above `start_after` whose name `is_match` accepts. It
    /// requests one object at a time, so that the bucket scans no further than the next one.
    pub async fn find_first(
        &self,
        prefix: &str,
        start_after: &str,
        is_match: fn(&str) -> bool,
    ) -> Result<Option<ObjectInfo>, BucketError> {
        let mut previous_name = start_after.to_owned();
        loop {
            let page = self.list_page(prefix, &previous_name, 1).await?;
            if !is_ascending(&previous_name, &page) {
                let objects = self.list_and_sort(prefix, start_after).await?;
                return Ok(objects.into_iter().find(|object| is_match(&object.name)));
            }
            match page.into_iter().next() {
                Some(object) if !is_match(&object.name) => previous_name = object.name,
                object => return Ok(object),
            }
        }
    }

    /// Lists the objects under `prefix` above `start_after`, up to the first for which
    /// `is_included` is false. The result is not a snapshot.
    pub async fn list_while(
        &self,
        prefix: &str,
        start_after: &str,
        mut is_included: impl FnMut(&ObjectInfo) -> bool,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let mut objects = Vec::<ObjectInfo>::new();
        loop {
            let start_after = objects.last().map_or(start_after, |object| &object.name);
            let page = self.list_page(prefix, start_after, LIST_PAGE_OBJECTS).await?;
            if !is_ascending(start_after, &page) {
                let remainder = self.list_and_sort(prefix, start_after).await?;
                objects.extend(remainder.into_iter().take_while(is_included));
                return Ok(objects);
            }
            let previous_count = objects.len();
            objects.extend(page.into_iter().take_while(&mut is_included));
            if objects.len() - previous_count < LIST_PAGE_OBJECTS {
                return Ok(objects);
            }
        }
    }

    /// Returns the names under `prefix` above `start_after` that `is_match` accepts, in order.
    pub async fn list_names(
        &self,
        prefix: &str,
        start_after: &str,
        is_match: fn(&str) -> bool,
    ) -> Result<Vec<String>, BucketError> {
        let objects = self.list_while(prefix, start_after, |_| true).await?;
        Ok(objects.into_iter().map(|object| object.name).filter(|name| is_match(name)).collect())
    }

    /// Returns all objects under `prefix` above `start_after`. The server may add others, in any order.
    /// It still gets `start_after`, because SeaweedFS ends a listing at a full page of delete markers.
    async fn list_and_sort(
        &self,
        prefix: &str,
        start_after: &str,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        tracing::warn!(
            prefix,
            start_after,
            "the bucket's listing is not sorted; listing the rest of the prefix"
        );
        let mut objects = self.list_page(prefix, start_after, usize::MAX).await?;
        objects.retain(|object| *object.name > *start_after);
        objects.sort_by(|left, right| left.name.cmp(&right.name));
        objects.dedup_by(|left, right| left.name == right.name);
        Ok(objects)
    }
}

fn is_ascending(start_after: &str, page: &[ObjectInfo]) -> bool {
    let names = page.iter().map(|object| &*object.name);
    once(start_after).chain(names).is_sorted_by(|left, right| left < right)
}
