//! Merges of prose with repeated words. The expected texts follow from the generated edits, not
//! from a diff.

use super::tests::{make_body, merge_synopses};
use super::*;

pub(super) const SENTENCES: [&str; 16] = [
    "The ferry leaves the harbor at dawn.",
    "The captain is a friend of the cook.",
    "A storm hits the coast in the night.",
    "It was filmed in the north of Norway.",
    "The crew of the ferry sings a song.",
    "A girl and a dog wait on the pier.",
    "Nobody sleeps.",
    "The sound is by a student of the academy.",
    "It is the last film of the series.",
    "In the end the ferry returns to the harbor.",
    "Was the cook a spy?",
    "The negative was lost in a fire.",
    "Three copies of the film exist, and one is in color.",
    "The dog is the hero of the story.",
    "A critic called it a poem of the sea.",
    "The island has a church and a school.",
];
const COMMON_WORDS: [&str; 8] = ["the", "a", "of", "in", "film", "ferry", "is", "old"];
pub(super) const CASE_COUNT: u64 = 20_000;

pub(super) struct Generator(blake3::OutputReader);

/// The text at one position in the base, and after the change of `sides`: bit 0 is the own side.
#[derive(Clone, PartialEq)]
struct Part {
    base: String,
    changed: String,
    sides: usize,
}

impl Generator {
    pub(super) fn new(seed: u64) -> Self {
        Self(
            blake3::Hasher::new()
                .update(&seed.to_be_bytes())
                .finalize_xof(),
        )
    }

    pub(super) fn choose_index(&mut self, count: usize) -> usize {
        let mut bytes = [0; 4];
        self.0.fill(&mut bytes);
        u32::from_be_bytes(bytes) as usize % count
    }

    fn take_sentence(&mut self, sentences: &mut Vec<&str>) -> String {
        sentences
            .swap_remove(self.choose_index(sentences.len()))
            .to_owned()
    }

    /// Inserts, removes or replaces one word before the last.
    fn change_word(&mut self, sentence: &str) -> String {
        let mut words = Vec::from_iter(sentence.split(' '));
        let index = self.choose_index(words.len() - 1);
        let word = COMMON_WORDS[self.choose_index(COMMON_WORDS.len())];
        match self.choose_index(3) {
            0 => drop(words.remove(index)),
            1 if words[index] != word => words[index] = word,
            _ => words.insert(index, word),
        }
        words.join(" ")
    }

    /// Returns 7 sentences, each inserted, deleted, rewritten or corrected by up to two sides.
    fn generate_sentence_parts(&mut self) -> Vec<Part> {
        let mut sentences = SENTENCES.to_vec();
        let generate_part = |_| {
            let sentence = self.take_sentence(&mut sentences);
            let (changed, base) = match self.choose_index(5) {
                0 => (sentence, String::new()),
                1 => (String::new(), sentence),
                2 => (self.take_sentence(&mut sentences), sentence),
                _ => (self.change_word(&sentence), sentence),
            };
            let sides = [0, 0, 0, 0, 0, 1, 1, 2, 2, 3][self.choose_index(10)];
            Part {
                base,
                changed,
                sides,
            }
        };
        (0..7).map(generate_part).collect()
    }

    /// Returns the words of one sentence, with deleted words and inserted phrases.
    fn generate_word_parts(&mut self) -> Vec<Part> {
        let mut parts = Vec::<Part>::new();
        let sentence = SENTENCES[self.choose_index(SENTENCES.len())];
        for (index, word) in sentence.trim_end_matches(['.', '?']).split(' ').enumerate() {
            for (base, changed) in [("", format!("from {index}")), (word, String::new())] {
                let sides = Some(self.choose_index(20))
                    .filter(|sides| *sides < 4)
                    .unwrap_or(0);
                parts.push(Part {
                    base: base.to_owned(),
                    changed,
                    sides,
                });
            }
        }
        parts
    }
}

/// Returns the base, the own text, the other text, and the text with the changes of both.
fn render_texts(parts: &[Part]) -> [String; 4] {
    [0, 1, 2, 3].map(|sides| {
        let texts = parts.iter().map(|part| match part.sides & sides {
            0 => &*part.base,
            _ => &*part.changed,
        });
        Vec::from_iter(texts.filter(|text| !text.is_empty())).join(" ")
    })
}

/// Lists the merged text of each order of `parts` that gives the same three inputs. No input shows
/// whether one side's insertion preceded or followed a sentence that this side deleted.
fn list_possible_merges(parts: Vec<Part>) -> Vec<String> {
    let texts = render_texts(&parts);
    let (mut orders, mut merges) = (vec![parts], Vec::new());
    while let Some(parts) = orders.get(merges.len()).cloned() {
        merges.push(render_texts(&parts)[3].clone());
        for index in 1..parts.len() {
            let mut order = parts.clone();
            order.swap(index - 1, index);
            if render_texts(&order)[..3] == texts[..3] && !orders.contains(&order) {
                orders.push(order);
            }
        }
    }
    merges
}

fn list_sentence_triples() -> impl Iterator<Item = [&'static str; 3]> {
    let count = SENTENCES.len();
    (0..count.pow(3))
        .map(move |index| [1, count, count * count].map(|step| SENTENCES[index / step % count]))
        .filter(|[first, second, third]| first != second && second != third && first != third)
}

#[test]
fn merge_of_sentence_edits_has_each_change_once_or_conflicts() {
    for seed in 0..CASE_COUNT {
        let mut parts = Generator::new(seed).generate_sentence_parts();
        let texts = render_texts(&parts);
        let [base, own, other, expected] = &texts;
        parts.retain(|part| part.sides != 0 || !part.base.is_empty());
        let are_separate = (parts.split(|part| part.sides == 0))
            .all(|run| run.iter().all(|part| part.sides == run[0].sides));
        match merge_synopses(base, own, other) {
            Some(text) => assert!(
                text == *expected || list_possible_merges(parts).contains(&text),
                "seed {seed}: {texts:#?} {text}"
            ),
            None => assert!(!are_separate, "seed {seed} conflicts: {texts:#?}"),
        }
    }
}

#[test]
fn merge_of_word_edits_has_each_insertion_once_or_conflicts() {
    for seed in 0..CASE_COUNT {
        let texts = render_texts(&Generator::new(seed).generate_word_parts());
        let [base, own, other, expected] = &texts;

        if let Some(text) = merge_synopses(base, own, other) {
            // Deleting either of two equal words can give equal texts, which are the same change.
            let expected = if own == other { own } else { expected };
            assert_eq!(text, *expected, "seed {seed}: {texts:#?}");
        }
    }
}

#[test]
fn change_is_not_included_in_a_text_without_it() {
    for seed in 0..CASE_COUNT {
        let mut generator = Generator::new(seed);
        for parts in [
            generator.generate_sentence_parts(),
            generator.generate_word_parts(),
        ] {
            let texts = render_texts(&parts);
            let [base, own, other, expected] = texts.each_ref().map(|text| make_body(text));
            assert!(
                other == expected || !is_change_redundant(&base, &own, &other),
                "seed {seed}: {texts:#?}"
            );
        }
    }
}

#[test]
fn rewrites_of_neighboring_sentences_merge() {
    for [first, second, new] in list_sentence_triples() {
        let first = first.replace('?', ".");
        let own = format!("Gulls follow the boat. {second}");
        assert_eq!(
            merge_synopses(
                &format!("{first} {second}"),
                &own,
                &format!("{first} {new}")
            ),
            Some(format!("Gulls follow the boat. {new}")),
            "{first} {second}"
        );
    }
}

#[test]
fn conflict_of_two_rewrites_has_the_whole_own_sentence() {
    for sentences in list_sentence_triples() {
        let [base, own, other] = sentences.map(make_body);
        let merge = merge_bodies(&base, &own, &other);
        assert_eq!(
            (merge.body, merge.conflicts),
            (own, vec![Field::Synopsis]),
            "{sentences:?}"
        );
    }
}

#[test]
fn successor_that_adds_or_rewrites_a_sentence_undoes_nothing() {
    for [old, new, third] in list_sentence_triples() {
        let [base, own] = [old, new].map(make_body);
        for text in [
            format!("{third} {new}"),
            format!("{new} {third}"),
            third.to_owned(),
        ] {
            assert_eq!(
                remove_undone_changes(&base, &own, &make_body(&text)),
                own,
                "{old} {text}"
            );
        }
    }
}

#[test]
fn change_conflicts_with_a_different_change_of_its_words() {
    for texts in [
        ["a dul film", "a film", "a dull film"],
        ["It is lost.", "It is restored.", "It is not restored."],
        [
            "It rains. The dog barks.",
            "It rains.",
            "It rains, and the dog barks.",
        ],
        [
            "It rains, and the dog barks.",
            "It rains.",
            "It rains. The dog barks.",
        ],
        [
            "By Al Orr, Jo Day, Ed Kim, Mo Ito.",
            "By Al Orr, Jo Day, Ed Kim.",
            "By Mo Ito, Al Orr, Jo Day, Ed Kim.",
        ],
        [
            "By Al Orr, Jo Day, Ed Kim, Mo Ito.",
            "By Al Orr, Mo Ito, Jo Day, Ed Kim.",
            "By Mo Ito, Al Orr, Jo Day, Ed Kim.",
        ],
        [
            "The ferry sank near Oslo in 1950.",
            "The ferry sank near Oslo.",
            "In 1950 the ferry sank near Oslo.",
        ],
        [
            "The actor was born in 1880. The author was born in 1880.",
            "The actor was born in 1881. The author was born in 1880.",
            "The author was born in 1880. The actor was born in 1880.",
        ],
        [
            "By Al Orr, Jo Day, Ed Kim, Mo Ito.",
            "By Li Wu, Al Orr, Jo Day, Ed Kim, Mo Ito.",
            "By Mo Ito, Al Orr, Jo Day, Ed Kim.",
        ],
        ["One. Two.", "It is new. One. Two.", "One. Two. It is new."],
        [
            "By Al in Rome, Jo in Rome.",
            "By Al in Rome, Jo in Oslo.",
            "By Jo in Rome, Al in Rome.",
        ],
        ["Go.", "Go. It is good.", "Go. It is not good."],
        [
            "One. Two. Three. Four.",
            "Two. Three. Four.",
            "Two. Three. Four. One.",
        ],
        [
            "HD Night Ferry North",
            "Night Ferry North",
            "Night Ferry North HD",
        ],
    ] {
        let [base, own, other] = texts.map(make_body);
        assert!(!is_change_redundant(&base, &own, &other), "{texts:?}");
        let merge = merge_bodies(&base, &own, &other);
        assert_eq!((merge.body, merge.conflicts), (own, vec![Field::Synopsis]));
    }
}

#[test]
fn successor_that_moves_added_text_undoes_nothing() {
    let [own, successor] = [
        "One. Two. Moved. Three. Four.",
        "One. Two. Three. Four. Moved.",
    ]
    .map(make_body);
    for base in ["Moved. One. Two. Three. Four.", "One. Two. Three. Four."].map(make_body) {
        assert_eq!(remove_undone_changes(&base, &own, &successor), own);
    }
}

#[test]
fn correction_of_a_split_joined_or_moved_sentence_repeats_no_words() {
    let [joined, split] = [
        "The rain falls all day and the dog barks.",
        "The rain falls all day. The dog barks.",
    ];
    for [base, other] in [
        [joined, split],
        [split, joined],
        ["The dog barks. One. Two.", "One. Two. The dog barks."],
    ] {
        let own = make_body(&base.replace("barks", "howls"));
        let merge = merge_bodies(&make_body(base), &own, &make_body(other));
        assert_eq!((merge.body, merge.conflicts), (own, vec![Field::Synopsis]));
    }
    let [base, own, current] = [
        "The rain falls all day.",
        "The rain falls all day. The dog barks",
        "The rain falls all day; The dog barks",
    ]
    .map(make_body);
    assert_eq!(
        merge_bodies(&own, &base, &current).conflicts,
        [Field::Synopsis]
    );
}

#[test]
fn half_of_a_move_is_never_undone() {
    for [first, second, third] in list_sentence_triples() {
        let [base, own] = [[first, second], [second, first]].map(|pair| make_body(&pair.join(" ")));
        for text in [
            format!("{first} {second} {third}"),
            format!("Then {first} {second}"),
        ] {
            let remaining = remove_undone_changes(&base, &own, &make_body(&text));
            assert!(
                remaining == base || remaining == own,
                "{text}: {remaining:?}"
            );
        }
    }
}

#[test]
fn one_shared_name_is_no_move() {
    let [without, with, other] = [
        "One. Two.",
        "One. Two. Amundsen is a cook.",
        "Made for Amundsen by us. One. Two.",
    ]
    .map(make_body);
    assert_eq!(remove_undone_changes(&without, &with, &other), without);
    assert!(is_change_redundant(&with, &without, &other));
}
