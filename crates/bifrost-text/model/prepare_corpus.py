#!/usr/bin/env python3
"""Extracts the text model's corpora from the repositories that README.md lists.

Usage: prepare_corpus.py CLONE_PATTERN OUTPUT_DIRECTORY [EXCLUDED.jsonl]

CLONE_PATTERN is the path of a clone, with the placeholders {owner} and {name}. Each output file
holds documents that are separated by NUL bytes. A training document is dropped if it shares
SHINGLE_WORD_COUNT consecutive words with a synopsis of EXCLUDED.jsonl, the benchmarks' corpus.
"""

import json
import random
import re
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

DOCUMENT_BYTES = 2000
SHINGLE_WORD_COUNT = 8
# The NTREX code of each trained language except English, by its two-letter code.
LANGUAGES = {
    "ar": "arb",
    "bn": "ben",
    "cs": "ces",
    "de": "deu",
    "el": "ell",
    "es": "spa",
    "fa": "fas",
    "fi": "fin",
    "fr": "fra",
    "he": "heb",
    "hi": "hin",
    "hu": "hun",
    "id": "ind",
    "it": "ita",
    "ja": "jpn",
    "ko": "kor",
    "nl": "nld",
    "pl": "pol",
    "pt": "por-BR",
    "ro": "ron",
    "ru": "rus",
    "sv": "swe",
    "th": "tha",
    "tr": "tur",
    "uk": "ukr",
    "vi": "vie",
    "zh": "zho-CN",
}
UNTRAINED_LANGUAGES = ["bg", "da", "ka", "sw", "ta"]
TREEBANKS = {
    "de": "German-GSD",
    "es": "Spanish-GSD",
    "fr": "French-GSD",
    "ja": "Japanese-GSD",
    "ko": "Korean-Kaist",
    "pt": "Portuguese-Bosque",
    "ru": "Russian-GSD",
    "zh": "Chinese-GSDSimp",
}


def read_lines(repository: str, *paths: str, prefix: str = "") -> list[str]:
    """Returns the rest of each line of `paths` that starts with `prefix`."""
    owner, name = repository.split("/")
    clone = sys.argv[1].format(owner=owner, name=name)
    command = ["git", "-C", clone, "grep", "-h", f"^{prefix}", "HEAD", "--", *paths]
    lines = subprocess.check_output(command).decode().split("\n")
    return [line[len(prefix) :].strip() for line in lines if line.strip()]


def group_into_documents(passages: Iterable[str], language: str) -> list[str]:
    documents, space = [""], "" if language in ("ja", "zh") else " "
    for passage in passages:
        if len(documents[-1].encode()) >= DOCUMENT_BYTES:
            documents.append("")
        documents[-1] += passage + random.choices([space, "\n", "\n\n"], [14, 1, 1])[0]
    return documents


def detokenize_sentence(sentence: str) -> str:
    sentence = re.sub(r'" (.*?) "', r'"\1"', sentence)
    sentence = re.sub(
        r" ([,.;:!?%)\]”]|n['’]t\b|['’](?:s|d|m|re|ve|ll)\b)", r"\1", sentence
    )
    return re.sub(r" (\[\d)", r"\1", re.sub(r"([(\[“$]) ", r"\1", sentence)).replace(
        " - ", "-"
    )


def list_passages() -> Iterator[tuple[str, Iterable[str]]]:
    """Yields each training source as a language and its passages."""
    for language, code in [*LANGUAGES.items(), ("zh", "zho-TW")]:
        yield (
            language,
            read_lines("MicrosoftTranslator/NTREX", f"NTREX-128/*-ref.{code}.txt"),
        )
    for language, name in TREEBANKS.items():
        repository = f"UniversalDependencies/UD_{name}"
        yield (
            language,
            read_lines(repository, "*-dev.conllu", "*-test.conllu", prefix="# text = "),
        )
    for language in [
        "ar",
        "de",
        "el",
        "en",
        "es",
        "hi",
        "ro",
        "ru",
        "th",
        "tr",
        "vi",
        "zh",
    ]:
        content = "".join(read_lines("google-deepmind/xquad", f"xquad.{language}.json"))
        articles = json.loads(content)["data"]
        yield (
            language,
            [part["context"] for article in articles for part in article["paragraphs"]],
        )
    for genre in ["bio", "fiction", "interview", "news"]:
        sentences = read_lines(
            "gucorpling/amalgum", f"amalgum/{genre}/dep", prefix="# text = "
        )
        yield "en", map(detokenize_sentence, sentences)
    stories = map(json.loads, read_lines("nyu-mll/SQuALITY", "data/v1-3/txt"))
    questions = [question for story in stories for question in story["questions"]]
    yield (
        "en",
        [
            entry["response_text"]
            for question in questions
            for entry in question["responses"]
        ],
    )


def compute_shingles(text: str) -> set[tuple[str, ...]]:
    words = re.findall(r"\w+", text.lower())
    return set(zip(*(words[offset:] for offset in range(SHINGLE_WORD_COUNT))))


def format_as_body(text: str) -> bytes:
    """Gives a third of the documents a title and tags, joined as the protocol joins fields."""
    fields = [text.strip(), "", ""]
    if random.randrange(3) == 0:
        words = sorted(set(re.findall(r"\b\w{3,14}\b", text.lower())))
        start = random.randrange(len(text))
        title = text[start : start + 50].partition(" ")[2].rpartition(" ")[0]
        tags = random.sample(words, min(len(words), random.randrange(24)))
        fields = [random.choice([title, title.title()]), *tags, *fields]
    return b"\xff".join(field.encode() for field in fields)


def main() -> None:
    random.seed(1)
    output_directory = Path(sys.argv[2])
    (output_directory / "held-out").mkdir(parents=True, exist_ok=True)
    excluded: set[tuple[str, ...]] = set()
    for path in sys.argv[3:]:
        for line in Path(path).read_bytes().splitlines():
            excluded |= compute_shingles(json.loads(line)["synopsis"])
    documents = []
    for language, passages in list_passages():
        documents += group_into_documents(passages, language)
    retained = [
        text for text in documents if excluded.isdisjoint(compute_shingles(text))
    ]
    print(f"dropped {len(documents) - len(retained)} of {len(documents)} documents")
    (output_directory / "training").write_bytes(
        b"\0".join(map(format_as_body, retained))
    )
    for language in ["en", *LANGUAGES, *UNTRAINED_LANGUAGES]:
        path = f"language-models/{language}/testdata/sentences.txt"
        held_out = group_into_documents(
            read_lines("pemistahl/lingua-rs", path), language
        )
        (output_directory / "held-out" / language).write_bytes(
            "\0".join(held_out).encode()
        )


if __name__ == "__main__":
    main()
