# Control characters beyond ASCII reached the model

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** U+0085 and U+009B were in an instruction.

**Cause.** The check read single bytes.

**Fix.** It also refuses U+0080 to U+009F, U+2028 and U+2029.

**Test.** `VehicleTest.NoControlCharacterOfUnicodeReachesTheModel`.
