package grouplog

/** One change to one record. Build it with the functions of [Edit.Companion], and pass it to [Tablet.apply]. */
public data class Edit(
    val op: Op,
    val ref: Ref,
    val fields: Fields? = null,
    val place: String? = null,
    /** A move's target region. */
    val to: String? = null,
    val require: Fields? = null,
    val mustBeNew: Boolean = false,
    val overwrite: Boolean = false,
    /** The version of the record that it was made from. */
    val version: String? = null,
) {
    /** [UNKNOWN] if the store has lost the edit's content, as a problem's may have. Such an edit cannot be applied. */
    public enum class Op { PUT, PATCH, ADD, APPEND, DELETE, MOVE, UNKNOWN }

    /** Also sets the record's place. */
    public fun at(place: String): Edit = copy(place = place)

    /** Names the record that the edit was made from, or null if there was none. It then merges with all that has been downloaded since. */
    public fun from(record: LocalRecord?): Edit = fromVersion(record?.version ?: NO_RECORD)

    /** [from] for an app that has kept only the record's version. */
    public fun fromVersion(version: String): Edit = copy(version = version)

    /** Applies only while the record holds these values. */
    public fun onlyIf(require: Fields): Edit = copy(require = require)

    /** Applies only if there is no such record. */
    public fun ifNew(): Edit = copy(mustBeNew = true)

    /** Makes a put or a delete apply whatever others have done to the record. */
    public fun overwriting(): Edit = copy(overwrite = true)

    public companion object {
        /** The version of a record that was not found. */
        public const val NO_RECORD: String = "none"

        /** Creates a record, or gives it exactly these fields. Others' changes merge as with a patch of what it changes. */
        public fun put(ref: Ref, fields: Fields): Edit = Edit(Op.PUT, ref, fields)

        /** Sets some fields. Others' changes to other fields merge; a change to the same field is a conflict. */
        public fun patch(ref: Ref, fields: Fields): Edit = Edit(Op.PATCH, ref, fields)

        /** Adds each number to its field, exactly. Others' additions count too. */
        public fun add(ref: Ref, numbers: Map<String, Number>): Edit = Edit(Op.ADD, ref, numbers)

        /** Appends each value to the list in its field. Others' items stay. */
        public fun append(ref: Ref, items: Fields): Edit = Edit(Op.APPEND, ref, items)

        /** Deletes a record, unless it has changed since the device last saw it. */
        public fun delete(ref: Ref): Edit = Edit(Op.DELETE, ref)

        /** Takes a record to another region, with whatever others have done to it. */
        public fun move(ref: Ref, region: String): Edit = Edit(Op.MOVE, ref, to = region)
    }
}
