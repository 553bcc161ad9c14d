//! Moving the parts of the heap that are in use to huge pages.
//!
//! A busy server streams through its whole heap several times a second, and on a virtual machine each miss in the TLB is dear.
//! Huge pages for all of the heap would double an idle server's memory, so only ranges that are nearly all resident get them.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The allocator maps its heap in parts of at least this size.
const HEAP_MAPPING_BYTES_MIN: usize = 128 << 20;
/// A range gets a huge page unless over one part in this many of it isn't resident.
const ABSENT_DIVISOR: usize = 4;
/// From Linux 6.1.
const MADV_COLLAPSE: libc::c_int = 25;

/// The allocator turns huge pages off for the whole process. From Linux 6.18 they can be allowed just where they are asked for,
/// and before that only everywhere.
#[allow(unsafe_code)]
pub(super) fn allow() {
    const EXCEPT_ADVISED: libc::c_ulong = 2;
    let (off, on, unused): (libc::c_ulong, libc::c_ulong, libc::c_ulong) = (0, 1, 0);
    // SAFETY: the calls take no pointers.
    unsafe {
        if libc::prctl(libc::PR_SET_THP_DISABLE, on, EXCEPT_ADVISED, unused, unused) != 0 {
            libc::prctl(libc::PR_SET_THP_DISABLE, off, unused, unused, unused);
        }
    }
}

/// Blocks for about `time_max` at most, and the next call carries on. Where the kernel refuses, the heap is only slower.
///
/// The ranges that start at `moved` are passed over, and new ones are added. A request to move a range interrupts every core,
/// even if the range has its huge page already.
pub fn move_heap_to_huge_pages(moved: &mut BTreeSet<usize>, time_max: Duration) {
    let began = Instant::now();
    allow();
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for heap in maps.lines().filter_map(heap_mapping) {
        let starts = heap.start.next_multiple_of(HUGE_PAGE_BYTES)..=heap.end - HUGE_PAGE_BYTES;
        for start in starts.step_by(HUGE_PAGE_BYTES).take_while(|_| began.elapsed() < time_max) {
            if !moved.contains(&start) && collapse_if_dense(start) {
                moved.insert(start);
            }
        }
    }
}

/// The addresses in a line of `/proc/self/maps`, if that is of a large mapping of anonymous memory.
fn heap_mapping(line: &str) -> Option<Range<usize>> {
    let mut fields = line.split_whitespace();
    let (start, end) = fields.next()?.split_once('-')?;
    let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    let is_anonymous = fields.next()? == "rw-p" && fields.nth(2)? == "0";
    (is_anonymous && range.len() >= HEAP_MAPPING_BYTES_MIN).then_some(range)
}

/// Returns whether the range now has a huge page.
#[allow(unsafe_code)]
fn collapse_if_dense(start: usize) -> bool {
    // With larger pages the kernel fills in fewer of these, and no range seems dense.
    let mut pages = [0u8; HUGE_PAGE_BYTES / 4096];
    // SAFETY: there is a byte for each page. Neither call changes what memory holds, and both refuse a range that is unmapped.
    unsafe {
        libc::mincore(start as _, HUGE_PAGE_BYTES, pages.as_mut_ptr()) == 0
            && pages.iter().filter(|page| *page & 1 == 0).count() <= pages.len() / ABSENT_DIVISOR
            && libc::madvise(start as _, HUGE_PAGE_BYTES, MADV_COLLAPSE) == 0
    }
}

#[test]
fn only_large_anonymous_mappings_are_taken_for_the_heap() {
    let heap = "40000000-80000000 rw-p 00000000 00:00 0      [anon:mimalloc]";
    assert_eq!(heap_mapping(heap), Some(0x4000_0000..0x8000_0000));
    assert_eq!(heap_mapping("40000000-40200000 rw-p 00000000 00:00 0"), None);
    assert_eq!(heap_mapping("40000000-80000000 ---p 00000000 00:00 0"), None);
    assert_eq!(heap_mapping("40000000-80000000 rw-p 00000000 fe:00 1234  /data/file"), None);
}
