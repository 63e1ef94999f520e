"""The blocking client reads a subclass of a built-in collection through its own methods."""


class UppercaseDict(dict):
    def __getitem__(self, key):
        return super().__getitem__(key).upper()

    def items(self):
        return [(key, self[key]) for key in self]


class UppercaseList(list):
    def __iter__(self):
        return map(str.upper, super().__iter__())


def test_dict_subclass_supplies_its_converted_values(client):
    client.put_many(UppercaseDict(first="a"))
    client.transact(puts=UppercaseDict(second="b"))
    assert {entry.key: entry.value for entry in client.scan()} == {"first": b"A", "second": b"B"}


def test_list_subclass_supplies_its_converted_keys(client):
    client.put_many({"a": "", "A": ""})
    client.transact(deletes=UppercaseList(["a"]))
    assert [entry.key for entry in client.scan()] == ["a"]
