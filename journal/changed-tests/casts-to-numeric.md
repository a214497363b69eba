# Casts to numeric that are left alone

`TestTheCastsToNumericThatReportsCommonlyHaveAreLeftAlone` demanded that common casts be neither refused nor changed. Three of them stood in `round` or in a division, where three places give a wrong value ([W7](../bugs/W7.md)).
They moved to `TestACastWhoseTypeNobodySeesKeepsMorePlaces`, which demands no refusal and the exact new type. The old test keeps each operand in another setting.

## The check

A second reader, a model, read the old and the new. It ran neither. They are as strict, since each of the three casts is still there, and its whole rewritten text is compared.
