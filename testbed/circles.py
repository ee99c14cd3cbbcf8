"""Finds circles of files in a Rust crate.

    python3 testbed/circles.py crates/agent/src [--why] [--methods] [--limit N]

A file leans on another if it names, by `use` or by a path, an item that the other defines.
Re-exports are followed to the defining file, and are no edges themselves. Tests are left out.
With --methods, `self.name(` and `Self::name` also lean on the file whose `impl` of that type has it.
"""

import argparse
import re
import sys
from pathlib import Path

NOISE = re.compile(
    r'//[^\n]*|/\*.*?\*/|r(#*)".*?"\1|"(?:\\.|[^"\\])*"|\'(?:\\.|[^\'\\])\'', re.DOTALL
)
ITEM = re.compile(r"\b(?:struct|enum|trait|type|fn|const|static|macro_rules!)\s+(?!fn\b)(\w+)")
USE = re.compile(r"(\bpub(?:\([^)]*\))?\s+)?\buse\s+([^;<]+);")


def end_of_item(text, at):
    depth = 0
    for mark in re.finditer(r"[\[({})\];,]", text[at:]):
        depth += (mark[0] in "[({") - (mark[0] in "])}")
        is_field = mark[0] == "," and not re.search(r"\b(fn|impl)\b", text[at : at + mark.end()])
        if depth < 0 or depth == 0 and (mark[0] in "};" or is_field):
            return at + mark.end() - (depth < 0)
    return len(text)


def product_code(path):
    text = re.sub(NOISE, " ", path.read_text())
    while found := re.search(r"#\[(cfg\((all\()?)?test\b.*\]", text):
        text = text[: found.start()] + text[end_of_item(text, found.end()) :]
    return text


def flatten(tree):
    """`a::{b, c as d}` gives ("b", [a, b]) and ("d", [a, c])."""
    while inner := re.search(r"((?:\w+::)*)\{([^{}]*)\}", tree):
        parts = [inner[1] + it.strip() for it in inner[2].split(",") if it.strip()]
        tree = tree[: inner.start()] + ",".join(parts) + tree[inner.end() :]
    for leaf in filter(None, map(str.strip, tree.split(","))):
        path, _, alias = leaf.partition(" as ")
        path = path.removesuffix("::self").split("::")
        yield alias or path[-1], path


class Module:
    def __init__(self, path, parent=None):
        self.path, self.parent, self.text = path, parent, product_code(path)
        self.root = parent.root if parent else self
        self.uses = [(bool(p), *it) for p, tree in USE.findall(self.text) for it in flatten(tree)]
        self.body = top = USE.sub("", self.text)
        while (flat := re.sub(r"\{[^{}]*\}", ";", top)) != top:
            top = flat
        self.items = set(ITEM.findall(top))
        folder = path.parent if path.stem in ("mod", "lib", "main") else path.with_suffix("")
        self.children = {}
        for name in re.findall(r"\bmod (\w+);", self.text):
            file = folder / f"{name}.rs"
            self.children[name] = Module(file if file.exists() else folder / name / "mod.rs", self)

    def all(self):
        return [self] + [it for child in self.children.values() for it in child.all()]

    def resolve(self, path, depth=0):
        """The module that defines the item at `path`. None if that is a module or is foreign."""
        if not path or depth > 20:
            return None
        head, rest = path[0], path[1:]
        near = {"crate": self.root, "super": self.parent, "self": self, **self.children}
        if near.get(head) and rest:
            return near[head].resolve(rest, depth + 1)
        if head in self.items:
            return self
        for _, name, target in self.uses:
            full = target + rest if name == head else target[:-1] + path if name == "*" else None
            leads_on = full and full != path and (name != "*" or depth < 6)
            if leads_on and (found := self.resolve(full, depth + 1)):
                return found
        return None

    def named(self):
        words = set(re.findall(r"\w+", self.body))
        paths = [path for is_public, name, path in self.uses if not is_public or name in words]
        paths += [it.split("::") for it in re.findall(r"(?<![\w:])\w+(?:::\w+)+", self.body)]
        if any(name == "*" for _, name, _ in self.uses):
            paths += [[it] for it in re.findall(r"(?<![\w:.])\w+", self.body)]
        return [(self.resolve(path), path[-1]) for path in paths]

    def impls(self):
        for found in re.finditer(
            r"^impl(?:<[^{]*?>)? (\w+)(?:<[^{]*>)? \{", self.body, re.MULTILINE
        ):
            block = self.body[found.start() : end_of_item(self.body, found.start())]
            yield (self.resolve([found[1]]), found[1]), block


def edges(modules, with_methods):
    leans = {it: {} for it in modules}
    impls = [(it, kind, block) for it in modules for kind, block in it.impls() if with_methods]
    homes = {(kind, fn): it for it, kind, block in impls for fn in re.findall(r"\bfn (\w+)", block)}
    named = [(it, *pair) for it in modules for pair in it.named()]
    for module, kind, block in impls:
        for call in re.findall(r"\bself\s*\.(\w+)(?:\(|::<)|\bSelf::(\w+)", block):
            named.append((module, homes.get((kind, "".join(call))), "." + "".join(call)))
    for module, other, name in named:
        if other and other is not module:
            leans[module].setdefault(other, set()).add(name)
    return leans


def circles(leans):
    def reach(start):
        seen, left = set(), [start]
        while left:
            new = leans[left.pop()].keys() - seen
            seen |= new
            left += new
        return seen

    reached = {it: reach(it) for it in leans}
    found = {frozenset(b for b in reached[a] if a in reached[b]) for a in leans}
    return sorted(filter(None, found), key=lambda it: (-len(it), min(m.path for m in it)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("src", type=Path)
    parser.add_argument("--why", action="store_true", help="show the edges inside each circle")
    parser.add_argument("--methods", action="store_true")
    parser.add_argument("--limit", type=int, help="fail if a circle has more files")
    args = parser.parse_args()
    root = args.src / "lib.rs"
    modules = Module(root if root.exists() else args.src / "main.rs").all()
    leans = edges(modules, args.methods)
    found = circles(leans)

    def name(module):
        return str(module.path.relative_to(args.src).with_suffix(""))

    for circle in found:
        print(f"{len(circle)}:", *sorted(map(name, circle)))
        for module in sorted(circle, key=name) if args.why else []:
            inside = sorted(leans[module].keys() & circle, key=name)
            told = [f"{name(it)}({' '.join(sorted(leans[module][it]))})" for it in inside]
            print("   ", name(module), "->", *told)
    lines = sum(
        len(it.path.read_text().split("#[cfg(test)]\nmod tests {")[0].splitlines())
        for it in modules
    )
    print(f"{len(modules)} files, {lines} lines; circles:", [len(it) for it in found])
    sys.exit(bool(args.limit and found and len(found[0]) > args.limit))


if __name__ == "__main__":
    main()
