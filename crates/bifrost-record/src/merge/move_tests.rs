//! Merges of edits that move, swap, repeat, delete, insert and correct sentences. The checks count
//! and order whole sentences, and use no diff.

use std::collections::BTreeMap;

use super::prose_tests::{CASE_COUNT, Generator, SENTENCES};
use super::tests::{make_body, merge_synopses};
use super::*;

/// Spaces separate the words of these sentences, and are not rendered.
const CHINESE_SENTENCES: [&str; 12] = [
    "渡轮 在 黎明 离开 港口。",
    "船长 是 厨师 的 朋友。",
    "风暴 在 夜里 袭击 海岸。",
    "影片 在 挪威 北部 拍摄。",
    "渡轮 的 船员 唱了 一首 歌。",
    "女孩 和 狗 在 码头 等待。",
    "没有 人 睡觉。",
    "这是 系列 的 最后 一部 影片。",
    "厨师 是 间谍 吗？",
    "底片 在 火灾 中 丢失。",
    "狗 是 故事 的 主角。",
    "岛上 有 教堂 和 学校。",
];
const SIMILAR_SENTENCES: [&str; 12] = [
    "The actor was born in Oslo.",
    "The author was born in Bergen.",
    "It was filmed in the north of Norway.",
    "It was edited in the winter of 1950.",
    "The first reel is in color.",
    "The last reel is in fragments.",
    "The dog is the hero of the story.",
    "The cat is the enemy of the dog.",
    "A copy was found in Paris.",
    "A poster was sold in London.",
    "Nobody sleeps.",
    "Nobody sings.",
];
const ENGLISH_WORDS: [&str; 6] = ["old", "great", "famous", "silent", "new", "real"];
const CHINESE_WORDS: [&str; 6] = ["老", "伟大", "著名", "安静", "新", "真正"];

/// A sentence, with the index of the one from which it was derived by corrections.
#[derive(Clone, PartialEq)]
struct Sentence {
    id: usize,
    words: Vec<&'static str>,
}

struct Editor {
    generator: Generator,
    unused_sentences: Vec<Sentence>,
    unused_words: Vec<&'static str>,
    word_separator: &'static str,
    sentence_separator: &'static str,
    has_repetitions: bool,
    has_similar_sentences: bool,
    /// The id of each sentence that was rendered, or that combines two corrections.
    ids: BTreeMap<String, usize>,
}

impl Editor {
    fn new(seed: u64) -> Self {
        let (sentences, words, word_separator) = match seed % 3 {
            0 => (&CHINESE_SENTENCES[..], CHINESE_WORDS, ""),
            1 => (&SIMILAR_SENTENCES[..], ENGLISH_WORDS, " "),
            _ => (&SENTENCES[..], ENGLISH_WORDS, " "),
        };
        let sentences = sentences.iter().enumerate().map(|(id, text)| Sentence {
            id,
            words: text.split(' ').collect(),
        });
        Self {
            generator: Generator::new(seed),
            unused_sentences: sentences.collect(),
            unused_words: words.to_vec(),
            word_separator,
            sentence_separator: [word_separator, "\n"][usize::from(seed.is_multiple_of(5))],
            has_repetitions: seed.is_multiple_of(4),
            has_similar_sentences: seed % 3 == 1,
            ids: BTreeMap::new(),
        }
    }

    fn insert_sentence(&mut self, text: &mut Vec<Sentence>) {
        let generator = &mut self.generator;
        let sentence =
            match self.has_repetitions && !text.is_empty() && generator.choose_index(2) == 0 {
                true => text[generator.choose_index(text.len())].clone(),
                false => (self.unused_sentences)
                    .swap_remove(generator.choose_index(self.unused_sentences.len())),
            };
        text.insert(generator.choose_index(text.len() + 1), sentence);
    }

    fn generate_base(&mut self) -> Vec<Sentence> {
        let mut text = Vec::new();
        for _ in 0..2 + self.generator.choose_index(5) {
            self.insert_sentence(&mut text);
        }
        text
    }

    /// Returns `text` after 1 to 3 operations.
    fn edit_text(&mut self, text: &[Sentence]) -> Vec<Sentence> {
        let mut text = text.to_vec();
        for _ in 0..=self.generator.choose_index(3) {
            let [index, other_index] = [(); 2].map(|()| self.generator.choose_index(text.len()));
            match self.generator.choose_index(5) {
                0 => {
                    let sentence = text.remove(index);
                    text.insert(other_index, sentence);
                }
                1 => text.swap(index, other_index),
                2 if text.len() > 1 => drop(text.remove(index)),
                3 if self
                    .ids
                    .contains_key(&text[index].words.join(self.word_separator))
                    && text[index].words.len() > 2 =>
                {
                    let words = &mut text[index].words;
                    let word_index = self.generator.choose_index(words.len() - 1);
                    words[word_index] = self.unused_words.pop().unwrap();
                }
                // Deleting a sentence and inserting a similar one gives the text of a correction.
                _ if self.has_similar_sentences => text.rotate_left(index),
                _ => self.insert_sentence(&mut text),
            }
        }
        text
    }

    fn render_text(&mut self, text: &[Sentence]) -> String {
        let render_sentence = |sentence: &Sentence| {
            let rendered = sentence.words.join(self.word_separator);
            self.ids.insert(rendered.clone(), sentence.id);
            rendered
        };
        Vec::from_iter(text.iter().map(render_sentence)).join(self.sentence_separator)
    }

    /// Permits the sentences in which `own` and `other` corrected different words.
    fn combine_corrections(&mut self, [base, own, other]: [&[Sentence]; 3]) {
        for base in base {
            for own in own.iter().filter(|own| own.id == base.id) {
                for other in other.iter().filter(|other| other.id == base.id) {
                    let words = (base.words.iter().zip(&own.words).zip(&other.words)).map(
                        |((base, own), other)| match own == base {
                            true => Some(*other),
                            false => (other == base).then_some(*own),
                        },
                    );
                    if let Some(words) = words.collect() {
                        self.render_text(&[Sentence { id: base.id, words }]);
                    }
                }
            }
        }
    }

    fn parse_ids(&self, text: &str) -> Result<Vec<usize>, &'static str> {
        let sentences = Vec::from_iter(text.split_inclusive(['.', '?', '。', '？']).map(str::trim));
        if sentences.join(self.sentence_separator) != text {
            return Err("wrong separator");
        }
        (sentences.iter())
            .map(|sentence| self.ids.get(*sentence).copied().ok_or("unknown sentence"))
            .collect()
    }

    /// Checks that the last of `texts` merges the changes from the first to the second and third.
    fn check_merge(&self, texts: [&str; 4]) -> Result<(), &'static str> {
        self.parse_ids(texts[3])?;
        let ids = texts.map(|text| self.parse_ids(text).unwrap());
        let count_id =
            |id| (ids.each_ref()).map(|ids| ids.iter().filter(|other| **other == id).count());
        let is_merged_count = |[base, own, other, merged]: [usize; 4]| {
            let sum = (own + other).saturating_sub(base);
            // Both sides can have added or removed the same copy.
            match (own.cmp(&base), other.cmp(&base)) {
                (first, second) if first.is_gt() && second.is_gt() => {
                    (own.max(other)..=sum).contains(&merged)
                }
                (first, second) if first.is_lt() && second.is_lt() => {
                    (sum..=own.min(other)).contains(&merged)
                }
                _ => merged == sum,
            }
        };
        if !(0..SENTENCES.len()).map(count_id).all(is_merged_count) {
            return Err("lost or repeated sentence");
        }
        let mut words = ENGLISH_WORDS.iter().chain(&CHINESE_WORDS);
        if !words.all(|word| is_merged_count(texts.map(|text| text.matches(word).count()))) {
            return Err("lost or repeated correction");
        }
        let unique_ids = Vec::from_iter(
            ids[3]
                .iter()
                .filter(|id| count_id(**id).iter().all(|count| *count < 2)),
        );
        for (index, first) in unique_ids.iter().enumerate() {
            for second in &unique_ids[index + 1..] {
                let [base, own, other, _] = ids.each_ref().map(|ids| {
                    let find_index = |id| ids.iter().position(|other| other == id);
                    Some(find_index(*first)? < find_index(*second)?)
                });
                if own.and(other).is_some()
                    && (base.is_some() || own == other)
                    && Some(false) == if own == base { other } else { own }
                {
                    return Err("wrong order");
                }
            }
        }
        Ok(())
    }

    /// Checks that the last of `texts` has each sentence and correction as often as the second or the
    /// third, or between. With `permits_sum`, it can also have the copies that both add to the first.
    fn check_counts(&self, texts: [&str; 4], permits_sum: bool) -> Result<(), &'static str> {
        self.parse_ids(texts[3])?;
        let ids = texts.map(|text| self.parse_ids(text).unwrap());
        let sentence_counts = (0..SENTENCES.len())
            .map(|id| (ids.each_ref()).map(|ids| ids.iter().filter(|other| **other == id).count()));
        let word_counts = (ENGLISH_WORDS.iter().chain(&CHINESE_WORDS))
            .map(|word| texts.map(|text| text.matches(word).count()));
        let is_valid = sentence_counts
            .chain(word_counts)
            .all(|[base, own, other, result]| {
                let sum = if permits_sum {
                    (own + other).saturating_sub(base)
                } else {
                    0
                };
                (own.min(other)..=own.max(other).max(sum)).contains(&result)
            });
        is_valid.then_some(()).ok_or("lost or repeated text")
    }
}

fn check_seeds(check_case: impl Fn(&mut Editor) -> Result<(), (&'static str, [String; 4])>) {
    for seed in 0..CASE_COUNT {
        if let Err((reason, texts)) = check_case(&mut Editor::new(seed)) {
            panic!("seed {seed}: {reason}: {texts:#?}");
        }
    }
}

#[test]
fn merge_of_moves_has_each_sentence_once_or_conflicts() {
    check_seeds(|editor| {
        let base = editor.generate_base();
        let base_text = editor.render_text(&base);
        let [own, other] = [(); 2].map(|()| editor.edit_text(&base));
        editor.combine_corrections([&base, &own, &other]);
        let [own, other] = [own, other].map(|text| editor.render_text(&text));
        let Some(merged) = merge_synopses(&base_text, &own, &other) else {
            return Ok(());
        };
        let result = editor.check_merge([&base_text, &own, &other, &merged]);
        result.map_err(|reason| (reason, [base_text, own, other, merged]))
    });
}

#[test]
fn resolution_of_moves_neither_repeats_nor_drops_a_shared_sentence() {
    check_seeds(|editor| {
        let base = editor.generate_base();
        let base_text = editor.render_text(&base);
        let [own, other] = [(); 2].map(|()| editor.edit_text(&base));
        editor.combine_corrections([&base, &own, &other]);
        let [own, other] = [own, other].map(|text| editor.render_text(&text));
        let merge = merge_bodies(&make_body(&base_text), &make_body(&own), &make_body(&other));
        let result = editor.check_counts([&base_text, &own, &other, &merge.body.synopsis], true);
        result.map_err(|reason| (reason, [base_text, own, other, merge.body.synopsis]))
    });
}

#[test]
fn successor_of_moves_neither_repeats_nor_drops_a_sentence() {
    check_seeds(|editor| {
        let mut text = editor.generate_base();
        let base = editor.render_text(&text);
        let [own, successor] = [(); 2].map(|()| {
            text = editor.edit_text(&text);
            editor.render_text(&text)
        });
        let remaining =
            remove_undone_changes(&make_body(&base), &make_body(&own), &make_body(&successor))
                .synopsis;
        let result = editor
            .check_counts([&base, &own, &successor, &remaining], false)
            .and_then(|()| match merge_synopses(&own, &successor, &remaining) {
                Some(text) if text == successor => Ok(()),
                Some(_) => Err("the successor's reapplication has another text"),
                None if editor.has_repetitions => Ok(()),
                None => Err("the successor conflicts with the remainder"),
            });
        result.map_err(|reason| (reason, [base, own, successor, remaining]))
    });
}

#[test]
fn moves_merge_with_the_correction_of_a_separate_sentence() {
    let [first, second, third, fourth, fifth, sixth, ..] = SENTENCES;
    let corrected = fourth.replace("north", "south");
    let [base, own, other, expected] = [
        [first, second, third, fourth, fifth, sixth],
        [second, third, fourth, fifth, sixth, first],
        [first, second, third, &corrected, fifth, sixth],
        [second, third, &corrected, fifth, sixth, first],
    ]
    .map(|sentences| sentences.join(" "));
    assert_eq!(merge_synopses(&base, &own, &other), Some(expected));
}

#[test]
fn removal_of_an_added_sentence_is_no_move_despite_a_common_word() {
    let [base, own, successor, expected] = [
        "Nobody sleeps. Fog rises. Dogs guard the pier. It ends well.",
        "Nobody sleeps. Spies poison the cook. Fog rises. It ends well.",
        "Nobody sleeps. Fog rises. It ends well. Restored from the negative.",
        "Nobody sleeps. Fog rises. It ends well.",
    ]
    .map(make_body);
    assert_eq!(remove_undone_changes(&base, &own, &successor), expected);
}
