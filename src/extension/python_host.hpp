// Adapts to a Python interpreter that has loaded the extension.
#pragma once

namespace splitplan {

/// Runs decimal_correction.py and csv/read_csv_method.py if the process has imported DuckDB's Python module.
void ApplyPythonWorkarounds();

}  // namespace splitplan
