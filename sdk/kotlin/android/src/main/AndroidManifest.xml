<manifest xmlns:android="http://schemas.android.com/apk/res/android">
  <!-- Translucent activities all stay visible, so that Android freezes none of their processes. -->
  <application android:label="grouplog conformance" android:theme="@android:style/Theme.Translucent.NoTitleBar">
    <activity android:name=".Ana" android:process=":ana" android:exported="true" />
    <activity android:name=".Ben" android:process=":ben" android:exported="true" />
    <activity android:name=".Cy" android:process=":cy" android:exported="true" />
  </application>
</manifest>
