# Deleting one of a field's two columns erases it

**Found by** a model testing the fixes of imports.

**How it showed.** An export had `height` and `height:json`. With the second deleted, its import removed a technician's height, with status 0.

**Cause.** A row's baseline kept a field while any column had its name, so the missing value passed for an emptied cell.

**Fix.** The baseline notes the form of each field's column, and keeps the field only if that very column is there.

**Cost.** Two of the 32 bits of a name's hash, whose collisions only make conflicts.

**Test.** `TestOnlyAFieldsOwnColumnCanEmptyIt` crosses all four forms. It fails without the fix.
