"""Answer one JSON request per line with pyiceberg. It runs in an interpreter of its own."""

import json
import sys

import pyarrow
from pyiceberg.catalog import load_catalog


def main() -> None:
    catalog = load_catalog("lake", type="rest", uri=sys.argv[1])
    for line in sys.stdin:
        request = json.loads(line)
        table = catalog.load_table(request["table"])
        if "append" in request:
            rows = [{"id": row_id} for row_id in request["append"]]
            table.append(pyarrow.Table.from_pylist(rows, schema=table.schema().as_arrow()))
        names = tuple(
            field.name
            for field in table.schema().fields
            if not (request.get("omits_maps") and "map<" in str(field.field_type))
        )
        rows = table.scan(row_filter=request["filter"], selected_fields=names).to_arrow().to_pylist()
        print(json.dumps(sorted(json.dumps(row, default=str) for row in rows)), flush=True)


if __name__ == "__main__":
    main()
