//! Text of any encoding, as UTF-8.

use std::io::{self, BufRead, Read};
use std::ops::Range;

use encoding_rs::{Decoder, DecoderResult, Encoding};

/// Stands for bytes that are not of the encoding. No UTF-8 has it, so whatever reads the value
/// refuses it, and can name its line and column.
const MALFORMED: u8 = 0xff;

pub struct Decoded<R> {
    input: R,
    /// Absent once the input has ended.
    decoder: Option<Decoder>,
    output: Box<[u8; 32 << 10]>,
    unread: Range<usize>,
}

impl<R: BufRead> Decoded<R> {
    /// A byte-order mark overrules `encoding`.
    pub fn new(input: R, encoding: &'static Encoding) -> Self {
        let decoder = Some(encoding.new_decoder());
        Self { input, decoder, output: Box::new([0; _]), unread: 0..0 }
    }
}

impl<R: BufRead> Read for Decoded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(decoder) = self.decoder.as_mut().filter(|_| self.unread.is_empty()) {
            let (input, room) = (self.input.fill_buf()?, self.output.len() - 1);
            let is_last = input.is_empty();
            let (result, read, mut written) = decoder.decode_to_utf8_without_replacement(
                input,
                &mut self.output[..room],
                is_last,
            );
            self.input.consume(read);
            match result {
                DecoderResult::Malformed(..) => {
                    self.output[written] = MALFORMED;
                    written += 1;
                }
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                DecoderResult::InputEmpty | DecoderResult::OutputFull => {}
            }
            self.unread = 0..written;
        }
        let count = (&self.output[self.unread.clone()]).read(buffer)?;
        self.unread.start += count;
        Ok(count)
    }
}
