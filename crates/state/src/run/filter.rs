//! A Bloom filter for each merged block. A key's bits share one word, so a probe is one load.

const BITS_PER_KEY: usize = 12;
const WORD_BYTES: usize = 8;

pub fn hash(key: &[u8]) -> u64 {
    tidemark_base::stable_hash(key)
}

pub fn size_bytes(keys: usize) -> usize {
    (keys * BITS_PER_KEY).div_ceil(64) * WORD_BYTES
}

pub fn append(filters: &mut Vec<u8>, hashes: &[u64]) {
    let start = filters.len();
    filters.resize(start + size_bytes(hashes.len()), 0);
    let (words, _) = filters[start..].as_chunks_mut::<WORD_BYTES>();
    for &hash in hashes {
        let (word, bits) = locate(hash, words.len());
        words[word] = (u64::from_le_bytes(words[word]) | bits).to_le_bytes();
    }
}

pub fn may_contain(filter: &[u8], hash: u64) -> bool {
    let (words, _) = filter.as_chunks::<WORD_BYTES>();
    let (word, bits) = locate(hash, words.len());
    u64::from_le_bytes(words[word]) & bits == bits
}

fn locate(hash: u64, words: usize) -> (usize, u64) {
    let bits = (0..5).fold(0, |bits, nth| bits | 1 << ((hash >> (6 * nth)) & 63));
    ((((hash >> 32) * words as u64) >> 32) as usize, bits)
}
