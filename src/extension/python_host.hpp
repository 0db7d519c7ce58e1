// Adapts to a Python interpreter that has loaded the extension.
#pragma once

namespace splitplan {

/// Runs decimal_correction.py if the process has imported DuckDB's Python module.
void CorrectPythonDecimals();

}  // namespace splitplan
