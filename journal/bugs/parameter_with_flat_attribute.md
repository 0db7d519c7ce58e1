# parameter_with_flat_attribute

**Found by.** An independent tester (a model) of the fixes of the client.

**Symptom.** After `splitplan.connect`, a named tuple with a field `flat`, or a dictionary with attribute access, raised
an error as parameters.

**Cause.** The correction of `Decimal` parameters recognized a NumPy array by that attribute.

**Fix.** It tests the type. Another tester then found that a `numpy.matrix` recursed without end, and that `array.flat`
lost its length. The wrapper has since been [replaced](python_decimal_parameter.md).

**Cost.** None.

**Test.** `tests/python/test_parameter_with_flat_attribute.py`
